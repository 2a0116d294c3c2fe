package io.evenkeel.index;

import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.Visibility;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Parallel;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings an index up to date with the record store, group by group. A group is first waiting, then
 * being reconciled, then followed change by change; a reset makes it wait again. Nothing in the
 * index's files is trusted until it has been reconciled. Confined to the indexer's thread.
 */
final class StoreFollower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFollower.class);

  private final int self;
  private final LocalIndex index;
  private final RecordReader records;
  private final Backlog backlog;
  private final Analysis analysis;
  private final Map<Integer, GroupProgress> marks = new HashMap<>();

  /** The halves of splits that have yet to pass a {@link DigestCheck}. */
  private final SequencedSet<Integer> unaudited = new LinkedHashSet<>();

  /** By group. There is one for each core at most, and no two share any hashes. */
  private final Map<Integer, Reconciliation> reconciling = new LinkedHashMap<>();

  private final Additions additions;
  private final RecentEdits recent = new RecentEdits();
  private @Nullable DigestCheck auditing;

  /** What the scan stands at, until the listing changes or the edition is no longer being built. */
  private Analysis.@Nullable Unreadable unreadable;

  /** Those of the map when a group last began to be reconciled. */
  private Ranges ranges = ClusterMap.EMPTY.ranges();

  /** The groups outside which it last found no listing. */
  private @Nullable Set<Integer> lastKept;

  private boolean marksChanged;
  private boolean withheld;

  /** Takes over the index. */
  StoreFollower(int self, LocalIndex index, RecordReader records, Backlog backlog) {
    this.self = self;
    this.index = index;
    this.records = records;
    this.backlog = backlog;
    analysis = new Analysis(index.edition());
    additions = new Additions(index, analysis);
  }

  LocalIndex index() {
    return index;
  }

  RecentEdits recent() {
    return recent;
  }

  /** Whether the group is as the server found it at its start, and the files have most of it. */
  boolean isResuming(int group) {
    return index.isReopened() && backlog.heard(group).resets() == 1;
  }

  /**
   * Indexes an entry, unless a scan has covered it or will. The map must be no older than it. Its
   * listings may wait for {@link #flush}.
   */
  void apply(Backlog.Entry entry, ClusterMap map) throws IOException {
    GroupProgress mark = marks.get(entry.group());
    Backlog.Split split = entry.split();
    if (split != null) {
      split(split, mark);
      return;
    }
    if (mark == null || mark.resets() != entry.heard().resets() || isWaiting(entry.group())) {
      return;
    }
    marksChanged = true;
    mark = mark.withGeneration(entry.heard().generation());
    if (entry.point().position() <= mark.position()) {
      marks.put(entry.group(), mark);
      return;
    }
    if (!entry.changes().isEmpty() && analysis.follow(map)) {
      for (Change change : entry.changes()) {
        mark = mark.after(change);
        write(entry.group(), entry.point().position(), change);
        if (change.after() == null) {
          resetHolderOf(change.latest(), entry.group());
        }
      }
    }
    if (auditing != null) {
      auditing.applied(entry);
    }
    marks.put(entry.group(), mark.at(entry.point()));
  }

  /**
   * Removing a listing that had strayed into a group removes every form of its id, so the group
   * that the id belongs to must put its own back.
   */
  private void resetHolderOf(Listing removed, int from) {
    marks.forEach(
        (group, mark) -> {
          if (group != from
              && ranges.atDepth(mark.depth()).groupOf(removed.hash()) == group
              && !isWaiting(group)) {
            backlog.reset(group);
          }
        });
  }

  /** The listings stay where they are. Only a whole that was ready makes two halves that are. */
  private void split(Backlog.Split split, @Nullable GroupProgress whole) {
    int childsResets = backlog.heard(split.child()).resets();
    if (whole == null
        || whole.depth() != split.depth()
        || unready().contains(split.group())
        || backlog.origin(split.child()) == null) {
      backlog.reset(split.group());
      backlog.reset(split.child());
      return;
    }
    marks.put(split.group(), whole.half(whole.resets()));
    marks.put(split.child(), whole.half(childsResets));
    recent.restart(split.group(), whole.position());
    recent.restart(split.child(), whole.position());
    marksChanged = true;
    stopAuditing(split.group());
    unaudited.addAll(List.of(split.group(), split.child()));
  }

  /**
   * A move takes a new slot as an edit does, so that a server's own listings always lie together.
   */
  private void write(int group, long position, Change change) throws IOException {
    Listing before = change.before();
    Listing after = change.after();
    int range = Visibility.range(group, mark(group).depth());
    var taken = LocalIndex.Taken.NOTHING;
    additions.flushFor(change.latest());
    Reconciliation scanning = reconciling.get(group);
    if (scanning != null) {
      scanning.skip(change.latest());
      index.remove(change.latest());
    } else if (before != null && !before.deleted()) {
      taken =
          index.take(
              before, change.isMove() && change.analysis().length == 0 && Intake.isSmall(before));
    } else {
      taken = LocalIndex.Taken.inNoSlot(change.latest().seqNo());
    }
    if (scanning == null) {
      recent.applied(group, position, change, taken);
    }
    AnalysedListing moved = taken.values();
    if (moved != null) {
      index.add(range, change.latest(), taken.firstSeqNo(), moved);
    } else if (after != null && !after.deleted()) {
      try {
        additions.add(range, after, taken.firstSeqNo(), change.analysis());
      } catch (Analysis.Unreadable _) {
        backlog.reset(group); // Its scan will stop at the listing, if that is still there.
      }
    }
  }

  /**
   * Indexes what the entries so far have left waiting. Do this before anything but {@link #apply}.
   */
  void flush() throws IOException {
    additions.flush();
  }

  /** The groups that are waiting or being reconciled. */
  List<Integer> unready() {
    return backlog.groups().stream()
        .filter(group -> isWaiting(group) || reconciling.containsKey(group))
        .toList();
  }

  /**
   * Reconciles waiting groups until the deadline. Returns whether there was anything to do.
   *
   * @param mayGrow if not, it leaves those that are new here and that no search needs, since they
   *     could close the index for all the others
   */
  boolean reconcile(ClusterMap map, boolean mayGrow, Clock clock, long deadlineNanos)
      throws IOException {
    IntPredicate wanted =
        group -> mayGrow || isResuming(group) || map.serves(self, map.group(group));
    boolean worked = false;
    do {
      beginMore(map, wanted);
      if (!reconcileSome(map, clock, deadlineNanos)) {
        return worked;
      }
      worked = true;
    } while (clock.nowNanos() - deadlineNanos < 0);
    return true;
  }

  /** A group is never ready past a listing that cannot be read, so no restart can forget one. */
  private boolean reconcileSome(ClusterMap map, Clock clock, long deadlineNanos)
      throws IOException {
    unreadable = null;
    List<Reconciliation> all = List.copyOf(reconciling.values());
    var advanced = new AtomicBoolean();
    if (!all.isEmpty() && analysis.follow(map)) {
      Parallel.forEach(
          all, work -> advanced.compareAndSet(false, work.compare(analysis, clock, deadlineNanos)));
      for (Reconciliation work : all) {
        try {
          advanced.compareAndSet(false, work.addLacking(additions));
        } catch (Analysis.Unreadable e) {
          unreadable = unreadable == null ? e : unreadable;
        }
      }
      flush();
    }
    for (Reconciliation work : all) {
      if (work.scanned() && !analysis.cameTooLate()) {
        finish(work);
        advanced.set(true);
      }
    }
    return advanced.get();
  }

  private void finish(Reconciliation work) {
    work.finish();
    // Only the last batch of moves is sure to be remembered by every listing that it moved.
    // If none has moved, as in a new index, every generation is the same.
    long generation = work.generation();
    long floor = generation == 0 ? 0 : Math.max(work.publishedAtScan(), generation - 1);
    marks.put(work.group(), mark(work.group()).withGeneration(generation).withFloor(floor));
    recent.restart(work.group(), mark(work.group()).position());
    stopReconciling(work);
    marksChanged = true;
  }

  Analysis.@Nullable Unreadable unreadable() {
    return unreadable;
  }

  /** It begins one at most, since that reads every slot. */
  private void beginMore(ClusterMap map, IntPredicate wanted) {
    for (Reconciliation work : List.copyOf(reconciling.values())) {
      if (isWaiting(work.group()) || !wanted.test(work.group())) {
        marks.remove(work.group());
        stopReconciling(work);
      }
    }
    if (reconciling.size() < Parallel.width()) {
      backlog.groups().stream()
          .filter(
              group -> isWaiting(group) && !backlog.isUnborn(group) && group < map.groups().size())
          .filter(wanted::test)
          .filter(
              group -> reconciling.keySet().stream().noneMatch(other -> areKin(group, other, map)))
          .min(
              Comparator.<Integer, Boolean>comparing(
                      group -> !isResuming(group)) // Quick ones first.
                  .thenComparing(map::group, byNeed(self, map)))
          .ifPresent(group -> begin(group, map));
    }
  }

  /**
   * The groups with the fewest running copies come first. Among those, each member begins with
   * others than its peers do. So when all servers start together, every group has one copy after a
   * third of the work, and not after all of it.
   */
  static Comparator<Group> byNeed(int self, ClusterMap map) {
    return Comparator.<Group>comparingInt(group -> map.serving(group).size())
        .thenComparingInt(
            group -> group.members().indexOf(self) & Integer.MAX_VALUE); // -1 is last.
  }

  /** Whether one of two groups was split from the other, however long ago. */
  private static boolean areKin(int group, int other, ClusterMap map) {
    Ranges now = map.ranges();
    return now.overlap(group, now.firstDepth(group), other, now.firstDepth(other));
  }

  private void begin(int group, ClusterMap map) {
    ranges = map.ranges();
    Backlog.Heard heard = backlog.heard(group);
    RecordReader.Scan scan = records.scan(group, index.id());
    int depth =
        scan.depth() == RecordReader.Scan.NOT_HELD
            ? ranges.depth(group)
            : Math.max(scan.depth(), ranges.firstDepth(group));
    // A group that this one was split from may have entries in the backlog that would undo the
    // scan.
    marks.forEach(
        (other, mark) -> {
          if (mark.depth() < depth
              && ranges.overlap(group, depth, other, mark.depth())
              && !isWaiting(other)) {
            backlog.reset(other);
          }
        });
    stopAuditing(group);
    recent.restart(group, Long.MAX_VALUE);
    var work = new Reconciliation(map, group, depth, scan, index);
    reconciling.put(group, work);
    marks.put(group, new GroupProgress(heard.resets(), depth, scan.point(), 0, heard.generation()));
    work.start();
  }

  boolean hasUnaudited() {
    return !unaudited.isEmpty();
  }

  /**
   * Audits a half of a split until the deadline, and resets it if it differs from the store.
   * Returns whether there was anything to do.
   */
  boolean audit(ClusterMap map, Clock clock, long deadlineNanos) {
    int group = unaudited.getFirst();
    if (isWaiting(group) || !analysis.follow(map)) {
      stopAuditing(group);
      return true;
    }
    if (auditing == null) {
      long indexed = index.digest(GroupFilter.of(ranges.atDepth(mark(group).depth()), group));
      auditing = new DigestCheck(group, mark(group), indexed, records.scan(group, index.id()));
    }
    while (auditing.step()) {
      if (clock.nowNanos() - deadlineNanos >= 0) {
        return true;
      }
    }
    if (auditing.awaitsChanges(backlog)) {
      return false;
    }
    if (auditing.foundDifference()) {
      LOG.error(
          "Group {} of search index {} differs from the record store, and will be mended",
          group,
          index.edition().folderName());
      backlog.reset(group);
    }
    stopAuditing(group);
    return true;
  }

  private void stopAuditing(int group) {
    unaudited.remove(group);
    if (auditing != null && auditing.group() == group) {
      auditing.close();
      auditing = null;
    }
  }

  private boolean isWaiting(int group) {
    GroupProgress mark = marks.get(group);
    return mark == null || mark.resets() != backlog.heard(group).resets();
  }

  private GroupProgress mark(int group) {
    return Objects.requireNonNull(marks.get(group));
  }

  /** Drops the listings of groups that left while the server was down, as an old map shows. */
  void dropGroupsThatLeft(ClusterMap settled) {
    if (!settled.laidOut()) {
      return;
    }
    Ranges then = settled.ranges();
    Set<Integer> kept = new HashSet<>();
    settled.groupsOf(self).forEach(group -> kept.add(group.id()));
    marks.forEach((group, mark) -> kept.addAll(then.heirsOf(group, mark.depth())));
    if (!kept.equals(lastKept)) {
      lastKept = kept;
      index.remove(new GroupFilter(then, group -> !kept.contains(group), _ -> true));
    }
  }

  /** Whether a snapshot would differ from the one at the last call. */
  boolean takeChanged() {
    marksChanged |= recent.takeFreed();
    boolean changed = index.takeChanged() || marksChanged;
    marksChanged = false;
    return changed;
  }

  /** Everything indexed so far. */
  Snapshot snapshot() {
    return new Snapshot(
        index.id(), index.served(), index.standby(), ready(), withheld, recent::undo);
  }

  private Map<Integer, GroupProgress> ready() {
    Map<Integer, GroupProgress> ready = new HashMap<>(marks);
    ready.keySet().removeAll(reconciling.keySet());
    return ready;
  }

  boolean hasAnyReady() {
    return !ready().isEmpty();
  }

  /** Says whether snapshots are to show no group as ready, whatever has been reconciled. */
  void withhold(boolean all) {
    marksChanged |= all != withheld;
    withheld = all;
  }

  private void stopReconciling(Reconciliation work) {
    reconciling.remove(work.group());
    work.close();
  }

  @Override
  public void close() {
    List.copyOf(reconciling.values()).forEach(this::stopReconciling);
    if (auditing != null) {
      stopAuditing(auditing.group());
    }
    recent.close();
    index.close();
  }
}
