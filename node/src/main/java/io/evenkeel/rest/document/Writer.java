package io.evenkeel.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Errors;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Reservation;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.index.Catalog;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.Stamps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Carries out one request's actions, with the same result as one after another. It blocks. */
final class Writer {
  /**
   * How much of a slice one thread checks. With a thread for every core, a new router spent most of
   * its time contending for the compiler's counters: see journal/cost-of-a-bulk.md.
   */
  private static final int BYTES_PER_THREAD = 1 << 20;

  /** N-grams or copies can give a listing a hundred times its size in words. */
  private static final int EXTRA_BYTES_PER_THREAD = 2 << 20;

  private static final int MOST_FRUITLESS_PASSES = 40;

  private final Indexes indexes;
  private final DocumentClient documents;
  private final @Nullable OpenIndex only;
  private final Permit permit;
  private final WriteOp.Arrival arrival;
  private final MemoryBudget.Claim memory;
  private final Bases bases;
  private final List<PendingAction> slice = new ArrayList<>();
  private final Setbacks setbacks = new Setbacks(this::meanOneIndex);
  private final FormerIndexes formerIndexes;
  private final DownGroups downGroups;

  /**
   * Whether this router's map is known to have every change that was acknowledged before the
   * request came. Only outcomes that no leader sees depend on it.
   */
  private boolean caughtUp;

  /** Whether a check has stopped early. What other threads check beyond that point is wasted. */
  private boolean wordy;

  /** Why the map could not be changed or confirmed. Each further try would wait as long again. */
  private @Nullable ApiException uncoordinated;

  /** By id, the date that its write carries. */
  private Function<String, WriteOp.Arrival> dates;

  /** The places in line of the jobs that it is attempting. */
  private final Map<PendingAction, Reservation> reserved = new LinkedHashMap<>();

  /** Takes the one index to write to, or null to find or create each action's by name. */
  Writer(
      Indexes indexes,
      DocumentClient documents,
      @Nullable OpenIndex only,
      Permit permit,
      WriteOp.Arrival arrival,
      MemoryBudget.Claim memory) {
    this.arrival = arrival;
    dates = _ -> arrival;
    this.permit = permit;
    this.memory = memory;
    bases = new Bases(documents, memory);
    formerIndexes = new FormerIndexes(indexes, documents, permit, arrival);
    downGroups = new DownGroups(indexes);
    this.only = only;
    this.indexes = indexes;
    this.documents = documents;
  }

  /** Makes its writes those of a task, which give way to the requests that came after it. */
  Writer startedAt(Function<String, Stamps> startById) {
    dates = id -> arrival.startedAt(startById.apply(id));
    return this;
  }

  /** Returns one outcome per action, in order. */
  List<ActionResult> apply(List<Action> actions, @Nullable SourceFilter shown) {
    var outcomes = new ArrayList<ActionResult>(actions.size());
    var size = new SliceSize(memory, indexes.groupCount());
    for (Action action : actions) {
      slice.add(new PendingAction(action, shown));
      if (size.isFullWith(action) || outcomes.size() + slice.size() == actions.size()) {
        applySlice();
        slice.forEach(job -> outcomes.add(job.outcome()));
        setbacks.remember(slice);
        slice.clear();
        size.reset();
      }
    }
    return outcomes;
  }

  /**
   * Whenever a pass meets a change to its index, the open jobs are aimed and grouped anew. The next
   * pass takes fewer, so as to fit between changes that keep coming.
   */
  private void applySlice() {
    int most = slice.size();
    int fruitless = 0;
    for (List<PendingAction> open = stillOpen(slice); !open.isEmpty(); open = stillOpen(slice)) {
      if (fruitless == MOST_FRUITLESS_PASSES) {
        fail(
            open,
            ApiException.overloaded(
                "the listing was not written: its index was changed during each try"));
        return;
      }
      List<PendingAction> taken = open.subList(0, Math.min(most, open.size()));
      boolean undisturbed = byIndex(taken).stream().allMatch(this::applyToIndex);
      most = undisturbed ? 2 * taken.size() : Math.max(1, taken.size() / 2);
      fruitless = taken.stream().allMatch(PendingAction::isOpen) ? fruitless + 1 : 0;
    }
  }

  /**
   * Writes to an index and to its aliases go together, or they would lose their order. A job waits
   * for the next pass if an earlier one of its id goes elsewhere, since that one's alias may yet
   * move here.
   */
  private Collection<List<PendingAction>> byIndex(List<PendingAction> jobs) {
    if (only != null) {
      jobs.forEach(job -> job.aimAt(only));
      return List.of(jobs);
    }
    group(jobs, job -> job.action().index()).forEach(this::findOrCreate);
    Catalog catalog = indexes.catalog();
    var firstAims = new HashMap<String, Long>();
    var waiting = new HashSet<String>();
    var aimed = new ArrayList<PendingAction>();
    for (PendingAction job : stillOpen(jobs)) {
      OpenIndex index = catalog.toWrite(job.action().index());
      String id = job.action().id();
      if (index == null || firstAims.computeIfAbsent(id, _ -> index.id()) != index.id()) {
        waiting.add(id);
      } else if (!waiting.contains(id)) {
        job.aimAt(index);
        aimed.add(job);
      }
    }
    return group(aimed, job -> job.index().id());
  }

  private static Collection<List<PendingAction>> group(
      List<PendingAction> jobs, Function<PendingAction, Object> key) {
    return jobs.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private boolean meanOneIndex(String name, String otherName) {
    if (only != null || name.equals(otherName)) {
      return true;
    }
    Catalog catalog = indexes.catalog();
    OpenIndex index = catalog.toWrite(name);
    OpenIndex other = catalog.toWrite(otherName);
    return index != null && other != null && index.id() == other.id();
  }

  /**
   * Takes jobs that all give one name. Those that it leaves open with no index get another pass.
   */
  private void findOrCreate(List<PendingAction> jobs) {
    String name = jobs.getFirst().action().index();
    if (indexes.catalog().toWrite(name) != null) {
      return;
    }
    try {
      coordinate(indexes::catchUp); // It may be an alias that was just added.
      if (indexes.catalog().resolve(name).isEmpty()) {
        indexes.requireMayCreate(name);
        // A write that is too late must not bring back its index either.
        if (!formerIndexes.refuseLate(creators(jobs))) {
          return;
        }
        if (!creators(jobs).isEmpty()) {
          coordinate(() -> formerIndexes.create(name));
          return;
        }
        setbacks.holdBack(slice);
        if (formerIndexes.noteDeletes(name, jobs)) {
          indexes.catchUpWithServers();
        }
      }
      var _ = indexes.toWrite(name);
    } catch (RuntimeException e) {
      fail(jobs, e);
    }
  }

  private static List<PendingAction> creators(List<PendingAction> jobs) {
    return stillOpen(jobs).stream().filter(PendingAction::createsIndex).toList();
  }

  /** Returns false if it has met a change to the index. */
  private boolean applyToIndex(List<PendingAction> jobs) {
    try {
      if (only == null && !formerIndexes.refuseLate(jobs)) {
        return false;
      }
      for (List<PendingAction> round : rounds(jobs)) {
        for (List<PendingAction> open = stillOpen(round); !open.isEmpty(); open = stillOpen(open)) {
          OpenIndex index = stillMeant(open);
          // Those that went together and have lost their races go on one by one.
          if (index == null || !attempt(index, rounds(open).getFirst())) {
            return false;
          }
          endTurns(job -> !job.isOpen());
        }
      }
    } catch (RuntimeException e) {
      fail(jobs, e);
    } finally {
      endTurns(_ -> true);
    }
    return true;
  }

  /** Takes a step that changes or confirms the map, unless an earlier one found no answer. */
  private void coordinate(Runnable step) {
    if (uncoordinated != null) {
      throw uncoordinated;
    }
    permit.require(); // Or it could create an index that was deleted after its client left.
    try {
      step.run();
    } catch (RuntimeException e) {
      ApiException error = Errors.explain(e);
      uncoordinated = error.status() >= 500 ? error : null;
      throw error;
    }
  }

  private void fail(List<PendingAction> jobs, RuntimeException cause) {
    setbacks.holdBack(slice);
    ApiException error = Errors.explain(cause);
    stillOpen(jobs).forEach(job -> job.fail(error));
  }

  /**
   * The index that the jobs are aimed at, or null if the name that one of them gave has come to
   * mean another. Leaders tell a stale meaning by its mapping version, so every version that a
   * write carries must come from here.
   */
  private @Nullable OpenIndex stillMeant(List<PendingAction> jobs) {
    if (only != null) {
      return indexes.reopen(only);
    }
    Catalog catalog = indexes.catalog();
    OpenIndex index = null;
    for (PendingAction job : jobs) {
      index = catalog.toWrite(job.action().index());
      if (index == null || index.id() != job.index().id()) {
        return null;
      }
    }
    return index;
  }

  /**
   * Groups the jobs that can be sent together. Plain writes to one id keep their order within a
   * batch. An update reads first and may retry, so it shares a round with no other job of its id,
   * unless both only add to numbers.
   */
  private static List<List<PendingAction>> rounds(List<PendingAction> jobs) {
    if (jobs.stream().noneMatch(PendingAction::readsFirst)) {
      return List.of(jobs);
    }
    record Placed(int round, PendingAction job) {}
    var rounds = new ArrayList<List<PendingAction>>();
    var lastById = new HashMap<String, Placed>();
    for (PendingAction job : jobs) {
      Placed last = lastById.get(job.action().id());
      int round = last == null ? 0 : last.round() + (mustFollow(job, last.job()) ? 1 : 0);
      lastById.put(job.action().id(), new Placed(round, job));
      if (round == rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(round).add(job);
    }
    return rounds;
  }

  private static boolean mustFollow(PendingAction job, PendingAction earlier) {
    return (earlier.readsFirst() || job.readsFirst()) && !job.mayAccompany(earlier);
  }

  /** Takes on the first of the jobs, or all. Returns false if it has met a change to the index. */
  private boolean attempt(OpenIndex index, List<PendingAction> jobs) {
    awaitTurn(index, jobs);
    downGroups.refuse(jobs);
    // Before an update is judged by a listing that lacks the failed write.
    setbacks.holdBack(slice);
    List<PendingAction> updates =
        stillOpen(jobs).stream().filter(PendingAction::readsFirst).toList();
    List<ReadResult> stored;
    try {
      stored = updates.isEmpty() ? List.of() : bases.read(index, updates);
    } catch (RuntimeException e) {
      fail(updates, e);
      return true;
    }

    List<PendingAction> based = updates.subList(0, stored.size());
    for (int i = 0; i < stored.size(); i++) {
      if (stored.get(i) instanceof ReadResult.Unconfirmed) {
        downGroups.note(based.get(i));
      }
    }
    try {
      if (!based.isEmpty()) {
        // An update may end with no write, so no leader would notice that its alias has moved.
        indexes.catchUpWithServers();
        OpenIndex meant = stillMeant(based);
        if (meant == null) {
          return false;
        }
        based = bases.base(based, stored, meant, indexes);
      }
      int end =
          based.size() < updates.size() ? jobs.indexOf(updates.get(based.size())) : jobs.size();
      return checkAndSend(index, jobs.subList(0, end), based);
    } finally {
      bases.release(based);
    }
  }

  private void awaitTurn(OpenIndex index, List<PendingAction> jobs) {
    if (!arrival.yields()) {
      return;
    }
    int readers = 0;
    for (PendingAction job : jobs) {
      String id = job.action().id();
      long family;
      if (job.isPlain() && documents.isContested(index.id(), id)) {
        family = Reservation.PLAIN; // An update would pass it while its listings are checked.
      } else if (!job.needsATurn() || readers++ >= Bases.MOST_UPDATES) {
        continue;
      } else if (jobs.size() == 1) {
        family = job.family();
      } else if (job.family() != Reservation.ADDING) {
        family = Reservation.IN_BULK;
      } else if (documents.isContested(index.id(), id)) {
        family = Reservation.ADDING;
      } else {
        continue; // Counters pass each other at their leaders.
      }
      reserved.put(job, new Reservation(index.id(), id, arrival.request(), family));
    }
    if (!reserved.isEmpty()) {
      documents.reserve(List.copyOf(reserved.values())).join();
    }
  }

  private void endTurns(Predicate<PendingAction> over) {
    List<Reservation> ended = reserved.keySet().stream().filter(over).map(reserved::get).toList();
    if (!ended.isEmpty()) {
      reserved.keySet().removeIf(over);
      documents.release(ended);
    }
  }

  private boolean checkAndSend(
      OpenIndex index, List<PendingAction> jobs, List<PendingAction> updates) {
    List<PendingAction> first = checkSome(index, jobs);
    List<PendingAction> rest = jobs.subList(first.size(), jobs.size());
    rest.forEach(PendingAction::forgetCheck);
    // They were refused without the fields that the jobs before them bring.
    rest.stream().filter(PendingAction::mayBeRefusedWrongly).forEach(PendingAction::reopen);
    long extraBytes = first.stream().mapToLong(PendingAction::extraBytes).sum();
    try {
      memory.add(extraBytes);
      return sendChecked(index, jobs, first, updates);
    } finally {
      memory.add(-extraBytes);
      first.forEach(PendingAction::forgetCheck);
    }
  }

  private boolean sendChecked(
      OpenIndex index,
      List<PendingAction> jobs,
      List<PendingAction> first,
      List<PendingAction> updates) {
    boolean grows = first.stream().anyMatch(job -> job.newFields() != null);
    boolean meant = first.stream().allMatch(this::mapNewFields);
    boolean current = confirmRefusals(index, jobs, grows) && meant;
    Set<PendingAction> sent = updates.isEmpty() ? Set.of() : Set.copyOf(first);
    for (PendingAction job : updates) {
      if (job.restsOnItsRead() && current && sent.contains(job)) {
        job.askForConfirmation(index);
      } else if (job.restsOnItsRead()) {
        job.reopen();
      }
    }
    setbacks.holdBack(slice);
    return current && send(index, stillOpen(first));
  }

  private boolean showsChange(OpenIndex index, WriteResult result) {
    return result instanceof WriteResult.Failed failed
        && failed.isIndexChange()
        && !indexes.isCurrent(index);
  }

  private boolean send(OpenIndex index, List<PendingAction> jobs) {
    if (jobs.isEmpty()) {
      return true;
    }
    List<WriteOp> ops = jobs.stream().map(job -> job.op(dates.apply(job.action().id()))).toList();
    List<WriteResult> results = documents.write(ops, permit).join();
    boolean unchanged = true;
    for (int i = 0; i < jobs.size(); i++) {
      if (showsChange(index, results.get(i))) {
        unchanged = false;
      } else {
        jobs.get(i).finish(results.get(i));
      }
      if (WriteErrors.isUnavailable(results.get(i))) {
        downGroups.note(jobs.get(i));
      }
    }
    return unchanged;
  }

  /** Returns the jobs from the start that are checked: all, unless they have very many words. */
  private List<PendingAction> checkSome(OpenIndex index, List<PendingAction> jobs) {
    long bytes = jobs.stream().mapToLong(job -> SliceSize.weight(job.action())).sum();
    int threads = wordy ? 1 : (int) Math.max(1, bytes / BYTES_PER_THREAD);
    int end =
        IntStream.range(0, threads)
            .parallel()
            .map(
                i -> check(index, jobs, i * jobs.size() / threads, (i + 1) * jobs.size() / threads))
            .min()
            .orElseThrow();
    wordy |= end < jobs.size();
    return jobs.subList(0, end);
  }

  /** Returns where it stopped early, or else the number of all the jobs. */
  private int check(OpenIndex index, List<PendingAction> jobs, int from, int to) {
    int featureLevel = indexes.featureLevel();
    long extraBytes = 0;
    for (int at = from; at < to; at++) {
      if (extraBytes > EXTRA_BYTES_PER_THREAD) {
        return at;
      }
      PendingAction job = jobs.get(at);
      job.step(() -> job.check(index, featureLevel));
      extraBytes += job.extraBytes();
    }
    return jobs.size();
  }

  /**
   * No server sees a listing that the mapping refused, so the map must be confirmed. After that, a
   * refusal gives way only to the fields that these jobs have brought, if the mapping {@code
   * grows}.
   */
  private boolean confirmRefusals(OpenIndex index, List<PendingAction> jobs, boolean grows) {
    List<PendingAction> refused = jobs.stream().filter(PendingAction::mayBeRefusedWrongly).toList();
    if (refused.isEmpty() || (caughtUp && !grows)) {
      return true;
    }
    try {
      if (!caughtUp) {
        coordinate(indexes::catchUp);
      }
    } catch (RuntimeException e) {
      refused.forEach(job -> job.fail(e));
      return true;
    }
    caughtUp = true;
    if (indexes.isCurrent(index)) {
      return true;
    }
    refused.forEach(PendingAction::reopen);
    return false;
  }

  /**
   * The first listing to bring a field decides its type, so this goes in the actions' order.
   * Returns false if the job's name has come to mean another index.
   */
  private boolean mapNewFields(PendingAction job) {
    try {
      while (job.isOpen() && job.newFields() != null) {
        OpenIndex index = stillMeant(List.of(job));
        if (index == null) {
          return false;
        }
        job.check(index, indexes.featureLevel());
        JsonNode fields = job.newFields();
        if (fields != null) {
          endTurns(_ -> true); // Writes that need no coordinator must not wait for one.
          coordinate(() -> indexes.proposeMappings(index, fields, permit));
        }
      }
    } catch (RuntimeException e) {
      job.fail(e);
    }
    return true;
  }

  private static List<PendingAction> stillOpen(List<PendingAction> jobs) {
    return jobs.stream().filter(PendingAction::isOpen).toList();
  }
}
