package io.evenkeel.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Errors;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Carries out one request's actions, with the same result as one after another. It blocks. */
final class Writer {
  /** A large bulk goes in slices, so that its copies and word lists never all exist at once. */
  private static final int SLICE_BYTES = 4 << 20;

  private static final int SLICE_ACTIONS = 5_000;

  /** An update's size does not tell how large the listing that it reads is. */
  private static final int UPDATE_BYTES = 8 << 10;

  /**
   * How much of a slice one thread checks. With a thread for every core, a new router spent most of
   * its time contending for the compiler's counters: see journal/cost-of-a-bulk.md.
   */
  private static final int BYTES_PER_THREAD = 1 << 20;

  private final Indexes indexes;
  private final DocumentClient documents;
  private final @Nullable OpenIndex only;
  private final List<Job> slice = new ArrayList<>();
  private final Setbacks setbacks = new Setbacks();

  /** Takes the one index to write to, or null to find or create each action's by name. */
  Writer(Indexes indexes, DocumentClient documents, @Nullable OpenIndex only) {
    this.only = only;
    this.indexes = indexes;
    this.documents = documents;
  }

  /** Returns one outcome per action, in order. */
  List<Outcome> apply(List<Action> actions, @Nullable SourceFilter shown) {
    var outcomes = new ArrayList<Outcome>(actions.size());
    long sliceBytes = 0;
    for (Action action : actions) {
      slice.add(new Job(action, shown));
      sliceBytes += weight(action);
      if (sliceBytes >= SLICE_BYTES
          || slice.size() == SLICE_ACTIONS
          || outcomes.size() + slice.size() == actions.size()) {
        byIndex(slice).forEach(this::applyToIndex);
        slice.forEach(job -> outcomes.add(job.outcome()));
        setbacks.remember(slice);
        slice.clear();
        sliceBytes = 0;
      }
    }
    return outcomes;
  }

  /** Writes to an index and to its aliases go together, or they would lose their order. */
  private Map<String, List<Job>> byIndex(List<Job> jobs) {
    List<Job> open = stillOpen(jobs);
    List<String> names = open.stream().map(job -> job.action().index()).distinct().toList();
    if (names.size() == 1) {
      return Map.of(names.getFirst(), open);
    } else if (!names.isEmpty()) {
      indexes.catchUp();
    }
    Map<String, String> concrete =
        names.stream().collect(Collectors.toMap(name -> name, indexes::concrete));
    return open.stream()
        .collect(
            Collectors.groupingBy(
                job -> concrete.get(job.action().index()),
                LinkedHashMap::new,
                Collectors.toList()));
  }

  /**
   * This router's map may lack a change to the index that was acknowledged before the request came.
   * The first pass stops on any sign of that, with the map caught up. A change after that overlaps
   * the request, so the second pass need not give way to it.
   */
  private void applyToIndex(String name, List<Job> jobs) {
    try {
      if (!pass(name, jobs, true)) {
        pass(name, stillOpen(jobs), false);
      }
    } catch (RuntimeException e) {
      setbacks.holdBack(slice);
      ApiException error = Errors.explain(e);
      stillOpen(jobs).forEach(job -> job.fail(error));
    }
  }

  /** Returns false if the first pass has met a change to the index. */
  private boolean pass(String name, List<Job> jobs, boolean first) {
    OpenIndex index =
        only == null ? indexes.toWrite(name, jobs.stream().anyMatch(Job::createsIndex)) : only;
    jobs.forEach(job -> job.aimAt(index));
    for (List<Job> round : rounds(jobs)) {
      for (List<Job> open = round; !open.isEmpty(); open = stillOpen(open)) {
        OpenIndex newest =
            first && only == null ? indexes.catalog().toWrite(name) : indexes.reopen(index);
        if (newest == null || newest.id() != index.id() || !attempt(newest, open, first)) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Groups the jobs that can be sent together. Plain writes to one id keep their order within a
   * batch. An update reads first and may retry, so it shares a round with no other job of its id.
   */
  private static List<List<Job>> rounds(List<Job> jobs) {
    if (jobs.stream().noneMatch(Job::isUpdate)) {
      return List.of(jobs);
    }
    record Placed(int round, boolean update) {}
    var rounds = new ArrayList<List<Job>>();
    var lastById = new HashMap<String, Placed>();
    for (Job job : jobs) {
      Placed last = lastById.get(job.action().id());
      int round = last == null ? 0 : last.round() + (last.update() || job.isUpdate() ? 1 : 0);
      lastById.put(job.action().id(), new Placed(round, job.isUpdate()));
      if (round == rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(round).add(job);
    }
    return rounds;
  }

  private boolean attempt(OpenIndex index, List<Job> jobs, boolean first) {
    setbacks.holdBack(
        slice); // Before an update is judged by a listing that lacks the failed write.
    if (!readForUpdates(
        index, jobs.stream().filter(job -> job.isUpdate() && job.isOpen()).toList(), first)) {
      return false;
    }
    check(index, jobs);
    jobs.forEach(job -> job.step(() -> mapNewFields(index, job)));
    if (first && !confirmRefusals(index, jobs)) {
      return false;
    }
    setbacks.holdBack(slice);
    List<Job> ready = stillOpen(jobs);
    if (ready.isEmpty()) {
      return true;
    }
    List<WriteResult> results =
        documents.write(ready.stream().map(job -> job.op(first)).toList()).join();
    boolean unchanged = true;
    for (int i = 0; i < ready.size(); i++) {
      if (first && results.get(i) instanceof WriteResult.Failed failed && failed.isIndexChange()) {
        unchanged = false;
      } else {
        ready.get(i).finish(results.get(i));
      }
    }
    return unchanged;
  }

  private static void check(OpenIndex index, List<Job> jobs) {
    long bytes = jobs.stream().mapToLong(job -> weight(job.action())).sum();
    int threads = (int) Math.max(1, bytes / BYTES_PER_THREAD);
    IntStream.range(0, threads)
        .parallel()
        .mapToObj(i -> jobs.subList(i * jobs.size() / threads, (i + 1) * jobs.size() / threads))
        .forEach(some -> some.forEach(job -> job.step(() -> job.check(index))));
  }

  private static int weight(Action action) {
    return action.body().length() + (action.type() == Action.Type.UPDATE ? UPDATE_BYTES : 0);
  }

  /** No server sees a listing that the mapping refused, so the coordinators are asked. */
  private boolean confirmRefusals(OpenIndex index, List<Job> jobs) {
    List<Job> refused = jobs.stream().filter(Job::mayBeRefusedWrongly).toList();
    if (refused.isEmpty()) {
      return true;
    }
    boolean caughtUp = indexes.catchUp();
    if (!indexes.isCurrent(index)) {
      refused.forEach(Job::reopen);
      return false;
    } else if (!caughtUp) {
      refused.forEach(job -> job.fail(Job.uncoordinated()));
    }
    return true;
  }

  /**
   * Returns false if the first pass has met a change to the index. An update may end without a
   * write to show it.
   */
  private boolean readForUpdates(OpenIndex index, List<Job> updates, boolean first) {
    if (updates.isEmpty()) {
      return true;
    }
    List<String> ids = updates.stream().map(job -> job.action().id()).toList();
    // Joined inside each step, so that a refused read fails only the updates of a bulk.
    var stored = documents.read(index.id(), ids, Reads.TIMEOUT);
    stored.exceptionally(_ -> List.of()).join();
    if (first && !indexes.isCurrentOnServers(index)) {
      return false;
    }
    for (int i = 0; i < updates.size(); i++) {
      Job job = updates.get(i);
      int at = i;
      job.step(() -> job.baseOn(stored.join().get(at)));
    }
    return true;
  }

  /** The first listing to bring a field decides its type, so this goes in the actions' order. */
  private void mapNewFields(OpenIndex checkedAgainst, Job job) {
    if (job.newFields() == null) {
      return;
    }
    OpenIndex index = indexes.reopen(checkedAgainst);
    job.check(index);
    for (JsonNode fields = job.newFields(); fields != null; fields = job.newFields()) {
      index = indexes.proposeMappings(index, fields);
      job.check(index);
    }
  }

  private static List<Job> stillOpen(List<Job> jobs) {
    return jobs.stream().filter(Job::isOpen).toList();
  }
}
