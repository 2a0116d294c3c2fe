package io.evenkeel.rest.document;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Condition.NoIndex;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.index.IndexNames;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.Meanings;
import io.evenkeel.rest.index.Meanings.Former;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Binds a request to every {@linkplain Meanings meaning} that its names have had since it came. An
 * id's stamps are kept by index, so a write must also be in time for each index that its name has
 * left, and for the deletes that found no index under that name. It blocks.
 */
final class FormerIndexes {
  /** Each takes a round trip. Only a router that has missed many versions finds more. */
  private static final int MOST_ASKED = 64;

  private static final WriteResult.Failed UNANSWERED =
      WriteErrors.unavailable(
          "its index is new or its alias has moved, and its group did not say whether a later request has written its id; the write was not applied");

  /** Jobs with this in common have the same indexes left to ask. */
  private record Standing(String name, long judgedVersion) {}

  private final Indexes indexes;
  private final DocumentClient documents;
  private final Permit permit;
  private final WriteOp.Arrival arrival;

  /** Names that no later request tried to delete before they had an index. */
  private final Set<String> undeleted = new HashSet<>();

  FormerIndexes(Indexes indexes, DocumentClient documents, Permit permit, WriteOp.Arrival arrival) {
    this.indexes = indexes;
    this.documents = documents;
    this.permit = permit;
    this.arrival = arrival;
  }

  /**
   * Ends the jobs whose ids a later request wrote under a former meaning of their names. Returns
   * false if it has met a change to an index.
   */
  boolean refuseLate(List<PendingAction> jobs) {
    if (!indexes.meanings().mayHaveChangedSince(arrival.earliestNanos())) {
      return true;
    }
    // An external version gives its own order.
    return jobs.stream()
        .filter(job -> job.isOpen() && !(job.action().condition() instanceof Condition.External))
        .collect(
            Collectors.groupingBy(
                job -> new Standing(job.action().index(), job.judgedVersion()),
                LinkedHashMap::new,
                Collectors.toList()))
        .entrySet()
        .stream()
        .allMatch(each -> refuseLate(each.getKey(), each.getValue()));
  }

  private boolean refuseLate(Standing standing, List<PendingAction> jobs) {
    Meanings.Past past =
        indexes.meanings().since(standing.name, arrival.earliestNanos(), standing.judgedVersion);
    if (past.formers().size() > MOST_ASKED) {
      jobs.forEach(job -> job.fail(WriteErrors.LATE.toException()));
      return true;
    }
    if (!past.formers().stream().allMatch(former -> ask(standing.name, former, jobs))) {
      return false;
    }
    jobs.forEach(job -> job.judgedAt(past.version()));
    return true;
  }

  private boolean ask(String name, Former former, List<PendingAction> jobs) {
    if (former.indexId() == NoIndex.INDEX_ID) {
      requireUndeleted(name, jobs);
      tellNoIndex(new NoIndex(name, false), jobs);
      return true;
    }
    IndexInfo index = indexes.inMap(former.indexId());
    int mappingVersion = index == null ? 0 : index.mappingVersion();
    Condition condition = former.wiped() ? Condition.NEVER : Condition.MOVED;
    List<PendingAction> open = jobs.stream().filter(PendingAction::isOpen).toList();
    List<WriteResult> answers =
        send(open, id -> WriteOp.delete(former.indexId(), mappingVersion, id, condition));
    if (index != null
        && !index.equals(indexes.inMap(index.id()))
        && answers.stream().anyMatch(FormerIndexes::isIndexChange)) {
      return false;
    }
    endRefused(open, answers);
    return true;
  }

  /** Creates the index unless the name comes to be in use, or throws a 429 if it is too late. */
  void create(String name) {
    if (indexes.createIfMissing(name, arrival.request(), permit)) {
      undeleted.add(name);
    }
  }

  /**
   * Throws a 429 if a later delete of any id has found no index under the name. It is for a task,
   * which outlasts the groups' notes of such deletes, and so cannot ask for each id in its turn.
   */
  void requireNoLaterDelete(String name) {
    if (!indexes.groupsNoteMissingIndexes()) {
      return;
    }
    var anyId = new NoIndex(name, false, true);
    List<WriteOp> questions =
        indexes.idOfEachGroup().stream()
            .map(id -> WriteOp.delete(NoIndex.INDEX_ID, 0, id, anyId).arrived(arrival))
            .toList();
    for (WriteResult answer : documents.write(questions, permit).join()) {
      ApiException refusal = refusalIn(answer);
      if (refusal != null) {
        throw refusal;
      }
    }
  }

  /** Only the coordinators know of a request to delete an index that found none. */
  private void requireUndeleted(String name, List<PendingAction> jobs) {
    try {
      if (!undeleted.contains(name)) {
        indexes.requireNoLaterDeletion(name, arrival.request(), permit);
        undeleted.add(name);
      }
    } catch (ApiException e) {
      jobs.stream().filter(PendingAction::isOpen).forEach(job -> job.fail(e));
    }
  }

  /**
   * Takes jobs that have found no index under the name, and has their groups note the deletes among
   * them. Returns whether it has asked any, whose answer may have brought the index after all.
   */
  boolean noteDeletes(String name, List<PendingAction> jobs) {
    List<PendingAction> deletes =
        jobs.stream()
            .filter(job -> job.action().type() == Action.Type.DELETE)
            .filter(job -> job.action().condition().equals(Condition.NONE))
            .toList();
    tellNoIndex(new NoIndex(name, true), deletes);
    return !deletes.isEmpty();
  }

  private void tellNoIndex(NoIndex condition, List<PendingAction> jobs) {
    if (indexes.groupsNoteMissingIndexes() && condition.name().length() <= IndexNames.MAX_BYTES) {
      List<PendingAction> open = jobs.stream().filter(PendingAction::isOpen).toList();
      endRefused(open, send(open, id -> WriteOp.delete(NoIndex.INDEX_ID, 0, id, condition)));
    }
  }

  private List<WriteResult> send(List<PendingAction> jobs, Function<String, WriteOp> question) {
    List<WriteOp> ops =
        jobs.stream().map(job -> question.apply(job.action().id()).arrived(arrival)).toList();
    return documents.write(ops, permit).join();
  }

  private static void endRefused(List<PendingAction> jobs, List<WriteResult> answers) {
    for (int i = 0; i < answers.size(); i++) {
      ApiException refusal = refusalIn(answers.get(i));
      if (refusal != null) {
        jobs.get(i).fail(refusal);
      }
    }
  }

  private static @Nullable ApiException refusalIn(WriteResult answer) {
    return answer instanceof WriteResult.Failed failed && failed.status() != 409
        ? (failed.isUnknown() || failed.isIndexChange() ? UNANSWERED : failed).toException()
        : null;
  }

  private static boolean isIndexChange(WriteResult answer) {
    return answer instanceof WriteResult.Failed failed && failed.isIndexChange();
  }
}
