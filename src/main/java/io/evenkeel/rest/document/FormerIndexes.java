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

  /** Its {@code arrival} tells whether the request had waited long when it met this meaning. */
  private record Meaning(long indexId, String indexName, WriteOp.Arrival arrival) {}

  /** It has no {@code former} if that index is deleted. */
  private record Question(
      PendingAction job, Meaning meaning, @Nullable OpenIndex former, WriteOp.Arrival arrival) {}

  private final Indexes indexes;
  private final DocumentClient documents;
  private final Permit permit;

  /** Oldest first. The last is where the name's jobs are aimed. */
  private final Map<String, List<Meaning>> meaningsByName = new HashMap<>();

  FormerIndexes(Indexes indexes, DocumentClient documents, Permit permit) {
    this.indexes = indexes;
    this.documents = documents;
    this.permit = permit;
  }

  void note(String name, @Nullable OpenIndex meant, WriteOp.Arrival arrival) {
    List<Meaning> meanings = meaningsOf(name);
    if (meant != null && (meanings.isEmpty() || meanings.getLast().indexId != meant.id())) {
      meanings.add(new Meaning(meant.id(), meant.name(), arrival));
    }
  }

  /**
   * Takes jobs that have just been aimed, and ends those whose ids a later request wrote before
   * their alias moved. It blocks, and returns false if it has met a change to an index.
   */
  boolean refuseLate(List<PendingAction> jobs) {
    var questions = new ArrayList<Question>();
    jobs.forEach(job -> addQuestions(job, questions));
    if (questions.isEmpty()) {
      return true;
    }
    List<WriteResult> answers =
        documents.write(questions.stream().map(this::op).toList(), permit).join();
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i) instanceof WriteResult.Failed failed && failed.status() != 409) {
        OpenIndex former = questions.get(i).former;
        if (failed.isIndexChange() && former == null) {
          continue; // A leader whose newest feature level is 15 knows nothing of a deleted index.
        }
        if (failed.isIndexChange() && former != null && !indexes.isCurrent(former)) {
          return false;
        }
        questions.get(i).job.fail((failed.isUnknown() ? UNANSWERED : failed).toException());
      }
    }
    jobs.forEach(job -> job.judgedFor(meaningsOf(job.action().index()).size() - 1));
    return true;
  }

  private void addQuestions(PendingAction job, List<Question> questions) {
    List<Meaning> meanings = meaningsOf(job.action().index());
    for (int move = job.movesJudged(); move < meanings.size() - 1; move++) {
      Meaning meaning = meanings.get(move);
      // A wait that began after the name had left an index is no concern of that index.
      WriteOp.Arrival arrival = meanings.get(move + 1).arrival;
      if (job.arrival(arrival).yieldsIfHeldUp()) {
        questions.add(
            new Question(job, meaning, indexes.catalog().index(meaning.indexId), arrival));
      }
    }
  }

  private WriteOp op(Question question) {
    int mappingVersion = question.former == null ? 0 : question.former.info().mappingVersion();
    Action action = question.job.action();
    String target = question.job.index().name();
    boolean madeAnew = target.equals(action.index()) || target.equals(question.meaning.indexName);
    Condition condition = madeAnew ? Condition.NEVER : Condition.MOVED;
    return WriteOp.delete(question.meaning.indexId, mappingVersion, action.id(), condition)
        .arrived(question.arrival);
  }

  private List<Meaning> meaningsOf(String name) {
    return meaningsByName.computeIfAbsent(name, _ -> new ArrayList<>());
  }
}
