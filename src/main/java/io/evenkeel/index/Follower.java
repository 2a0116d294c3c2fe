package io.evenkeel.index;

import com.carrotsearch.hppc.IntLongHashMap;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Clock;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.RecordReader;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings an index up to date with the record store, group by group. A group is first waiting, then
 * being reconciled, then followed change by change; a reset makes it wait again. Confined to the
 * indexer's thread.
 */
final class Follower implements AutoCloseable {
  private final int self;
  private final LocalIndex index;
  private final RecordReader records;
  private final Backlog backlog;
  private final Analysis analysis;
  private final Map<Integer, Mark> marks = new HashMap<>();

  /** The groups that are still as a checkpoint left them, and have not begun to be reconciled. */
  private final Map<Integer, Checkpoint.Group> restored = new HashMap<>();

  private @Nullable Reconciliation reconciling;

  /** How much of each group has been indexed since the last checkpoint. */
  private final IntLongHashMap unsavedBytes = new IntLongHashMap();

  /** What the scan stands at, until the listing changes or the edition is no longer being built. */
  private Analysis.@Nullable Unreadable unreadable;

  private long mostUnsavedBytes;
  private long publishedAtScan;
  private boolean marksChanged;
  private boolean withheld;

  /** Takes over the index. */
  Follower(int self, LocalIndex index, RecordReader records, Backlog backlog) {
    this.self = self;
    this.index = index;
    this.records = records;
    this.backlog = backlog;
    analysis = new Analysis(index.edition());
  }

  LocalIndex index() {
    return index;
  }

  /** Goes on from a checkpoint, if its files are whole. It must come before all other work. */
  void restore(Checkpoint checkpoint) {
    if (index.restore(checkpoint)) {
      restored.putAll(checkpoint.groups());
    }
  }

  /** Whether some waiting group needs only the little that has changed since a checkpoint. */
  boolean isResuming() {
    return !restored.isEmpty() && backlog.groups().stream().anyMatch(restored::containsKey);
  }

  /** The most that a group has changed since the last call of {@link #checkpoint}. */
  long mostUnsavedBytes() {
    return mostUnsavedBytes;
  }

  Checkpoint checkpoint() {
    unsavedBytes.clear();
    mostUnsavedBytes = 0;
    Map<Integer, LogPoint> points = new HashMap<>();
    ready().forEach((group, mark) -> points.put(group, mark.point()));
    points.keySet().removeIf(this::isWaiting);
    Checkpoint checkpoint = index.checkpoint(points);
    checkpoint.groups().putAll(restored);
    return checkpoint;
  }

  /** Indexes an entry, unless a scan has covered it or will. The map must be no older than it. */
  void apply(Backlog.Entry entry, ClusterMap map) throws IOException {
    Mark mark = marks.get(entry.group());
    if (mark == null || mark.resets() != entry.heard().resets()) {
      return;
    }
    marksChanged = true;
    mostUnsavedBytes = Math.max(mostUnsavedBytes, unsavedBytes.addTo(entry.group(), entry.bytes()));
    mark = mark.withGeneration(entry.heard().generation());
    if (entry.point().position() <= mark.position()) {
      marks.put(entry.group(), mark);
      return;
    }
    if (!entry.changes().isEmpty() && analysis.follow(map)) {
      for (Change change : entry.changes()) {
        mark = mark.after(change);
        write(entry.group(), change);
      }
    }
    marks.put(entry.group(), mark.at(entry.point()));
  }

  /**
   * A move takes a new slot as an edit does, so that a server's own listings always lie together.
   */
  private void write(int group, Change change) throws IOException {
    Listing before = change.before();
    Listing after = change.after();
    AnalysedListing moved = null;
    if (reconciling != null && reconciling.group() == group) {
      reconciling.skip(change.latest());
      index.remove(change.latest());
    } else if (before != null && !before.deleted()) {
      if (change.isMove()) {
        moved = Intake.take(index, before);
      } else {
        index.remove(before);
      }
    }
    if (moved != null) {
      index.add(group, change.latest(), moved);
    } else if (after != null && !after.deleted()) {
      try {
        Intake.add(index, analysis, group, after, change.analysis());
      } catch (Analysis.Unreadable _) {
        backlog.reset(group); // Its scan will stop at the listing, if that is still there.
      }
    }
  }

  /** The groups that are waiting or being reconciled. */
  List<Integer> unready() {
    return backlog.groups().stream()
        .filter(group -> isWaiting(group) || (reconciling != null && reconciling.group() == group))
        .toList();
  }

  /** Reconciles waiting groups until the deadline. Returns whether there was anything to do. */
  boolean reconcile(ClusterMap map, Clock clock, long deadlineNanos) throws IOException {
    boolean worked = false;
    unreadable = null;
    for (Reconciliation work = current(map); work != null; work = current(map)) {
      int group = work.group();
      if (analysis.follow(map)) {
        while (step(work)) {
          if (clock.nowNanos() - deadlineNanos >= 0) {
            return true;
          }
        }
      }
      if (!work.scanned() || analysis.cameTooLate()) {
        break;
      }
      work.finish();
      // Only the last batch of moves is sure to be remembered by every listing that it moved.
      // If none has moved, as in a new index, every generation is the same.
      long generation = work.generation();
      long floor = generation == 0 ? 0 : Math.max(publishedAtScan, generation - 1);
      marks.put(group, mark(group).withGeneration(generation).withFloor(floor));
      stopReconciling();
      mostUnsavedBytes = Long.MAX_VALUE;
      marksChanged = true;
      worked = true;
    }
    return worked;
  }

  /** A group is never ready past a listing that cannot be read, so no restart can forget one. */
  private boolean step(Reconciliation work) throws IOException {
    try {
      return work.step(analysis);
    } catch (Analysis.Unreadable e) {
      unreadable = e;
      return false;
    }
  }

  Analysis.@Nullable Unreadable unreadable() {
    return unreadable;
  }

  private @Nullable Reconciliation current(ClusterMap map) {
    if (reconciling != null && isWaiting(reconciling.group())) {
      marks.remove(reconciling.group());
      stopReconciling();
    }
    if (reconciling == null) {
      backlog.groups().stream()
          .filter(group -> isWaiting(group) && group < map.groups().size())
          .max(Comparator.comparing(restored::containsKey)) // The quick ones first.
          .ifPresent(group -> begin(group, map.group(group).generation()));
    }
    return reconciling;
  }

  private void begin(int group, long published) {
    publishedAtScan = published;
    Backlog.Heard heard = backlog.heard(group);
    Checkpoint.Group saved = restored.remove(group);
    RecordReader.Edited edited =
        saved == null
            ? null
            : records.scanEdited(group, index.id(), saved.point(), saved.unfolded());
    RecordReader.Scan scan = edited == null ? records.scan(group, index.id()) : edited.scan();
    reconciling = new Reconciliation(group, scan, index);
    marks.put(group, new Mark(heard.resets(), scan.point(), 0, heard.generation()));
    if (edited == null) {
      reconciling.start();
    } else {
      reconciling.start(edited);
    }
  }

  private boolean isWaiting(int group) {
    Mark mark = marks.get(group);
    return mark == null || mark.resets() != backlog.heard(group).resets();
  }

  private Mark mark(int group) {
    return Objects.requireNonNull(marks.get(group));
  }

  /** Drops the listings of groups that left while the server was down, as an old map shows. */
  void dropGroupsThatLeft(ClusterMap settled) {
    Predicate<Integer> left =
        group ->
            !marks.containsKey(group)
                && group < settled.groups().size()
                && !settled.group(group).involves(self);
    restored.keySet().removeIf(left);
    index.removeRoles(role -> left.test(role.group()));
  }

  /** Whether a snapshot would differ from the one at the last call. */
  boolean takeChanged() {
    boolean changed = index.takeChanged() || marksChanged;
    marksChanged = false;
    return changed;
  }

  /** Everything indexed so far. */
  Snapshot snapshot() {
    return new Snapshot(index.id(), index.served(), index.standby(), ready(), withheld);
  }

  private Map<Integer, Mark> ready() {
    Map<Integer, Mark> ready = new HashMap<>(marks);
    if (reconciling != null) {
      ready.remove(reconciling.group());
    }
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

  private void stopReconciling() {
    if (reconciling != null) {
      reconciling.close();
      reconciling = null;
    }
  }

  @Override
  public void close() {
    stopReconciling();
    index.close();
  }
}
