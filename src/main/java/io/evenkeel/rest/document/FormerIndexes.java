package io.evenkeel.rest.document;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.Permit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that one request's names have stood for since it came. An id's stamps are kept by
 * index, so a write that follows an alias must also be in time for each index that the alias left.
 */
final class FormerIndexes {
  private static final WriteResult.Failed UNANSWERED =
      WriteErrors.unavailable(
          "its alias has moved, and the index that it left did not answer; the write was not applied");

  private record Question(PendingAction job, OpenIndex former) {}

  private final Indexes indexes;
  private final DocumentClient documents;
  private final WriteOp.Arrival arrival;
  private final Permit permit;

  /** Oldest first. The last is where the name's jobs are aimed. */
  private final Map<String, List<Long>> idsByName = new HashMap<>();

  FormerIndexes(Indexes indexes, DocumentClient documents, WriteOp.Arrival arrival, Permit permit) {
    this.indexes = indexes;
    this.documents = documents;
    this.arrival = arrival;
    this.permit = permit;
  }

  void note(String name, @Nullable OpenIndex meant) {
    List<Long> ids = idsOf(name);
    if (meant != null && (ids.isEmpty() || ids.getLast() != meant.id())) {
      ids.add(meant.id());
    }
  }

  /**
   * Takes jobs that have just been aimed, and ends those whose ids a later request wrote before
   * their alias moved. It blocks, and returns false if it has met a change to an index.
   */
  boolean refuseLate(List<PendingAction> jobs) {
    var questions = new ArrayList<Question>();
    jobs.stream().filter(job -> job.yields(arrival)).forEach(job -> addQuestions(job, questions));
    if (questions.isEmpty()) {
      return true;
    }
    List<WriteResult> answers =
        documents.write(questions.stream().map(this::op).toList(), permit).join();
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i) instanceof WriteResult.Failed failed && failed.status() != 409) {
        if (failed.isIndexChange() && !indexes.isCurrent(questions.get(i).former)) {
          return false;
        }
        questions.get(i).job.fail((failed.isUnknown() ? UNANSWERED : failed).toException());
      }
    }
    jobs.forEach(job -> job.judgedFor(idsOf(job.action().index()).size() - 1));
    return true;
  }

  /** An index that is deleted took its later writes with it. */
  private void addQuestions(PendingAction job, List<Question> questions) {
    List<Long> ids = idsOf(job.action().index());
    for (int move = job.movesJudged(); move < ids.size() - 1; move++) {
      OpenIndex former = indexes.catalog().index(ids.get(move));
      if (former != null) {
        questions.add(new Question(job, former));
      }
    }
  }

  private WriteOp op(Question question) {
    OpenIndex index = question.former;
    String id = question.job.action().id();
    return WriteOp.delete(index.id(), index.info().mappingVersion(), id, Condition.NEVER)
        .arrived(arrival);
  }

  private List<Long> idsOf(String name) {
    return idsByName.computeIfAbsent(name, _ -> new ArrayList<>());
  }
}
