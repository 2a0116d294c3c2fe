package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.Clock;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings a pair of indexes up to date with the record store, group by group. A group is first
 * waiting, then being reconciled, then followed change by change; a reset makes it wait again.
 * Confined to the indexer's thread.
 */
final class Follower implements AutoCloseable {
  private final int self;
  private final IndexPair indexes;
  private final RecordReader records;
  private final Backlog backlog;
  private final Map<Integer, Mark> marks = new HashMap<>();
  private @Nullable Reconciliation reconciling;

  /** Takes over the indexes. */
  Follower(int self, IndexPair indexes, RecordReader records, Backlog backlog) {
    this.self = self;
    this.indexes = indexes;
    this.records = records;
    this.backlog = backlog;
  }

  IndexPair indexes() {
    return indexes;
  }

  /** Whether the map still has the index that these listings belong to. */
  boolean isFor(ClusterMap map) {
    return Snapshot.indexIdOf(map) == indexes.indexId();
  }

  /** Indexes an entry, unless a scan has covered it or will. The map must be no older than it. */
  void apply(Backlog.Entry entry, ClusterMap map) throws IOException {
    Mark mark = marks.get(entry.group());
    if (mark == null || mark.resets() != entry.heard().resets()) {
      return;
    }
    mark = mark.withGeneration(entry.heard().generation());
    if (entry.position() <= mark.position()) {
      marks.put(entry.group(), mark);
      return;
    }
    IndexInfo index = map.index();
    if (index != null && !entry.changes().isEmpty()) {
      Schema schema = Schema.parse(index.definition());
      for (Change change : entry.changes()) {
        if (change.latest().indexId() == indexes.indexId()) {
          mark = mark.after(change);
          write(entry.group(), change, schema, mark.floor());
        }
      }
    }
    marks.put(entry.group(), mark.at(entry.position()));
  }

  private void write(int group, Change change, Schema schema, long floor) throws IOException {
    Listing before = change.before();
    Listing after = change.after();
    String id = change.latest().id();
    boolean unchecked = reconciling != null && reconciling.group() == group;
    if (reconciling != null && unchecked) {
      reconciling.skip(id);
    }
    for (IndexPair.Side side : indexes.sides()) {
      boolean stays = after != null && !after.deleted() && side.holds(after.owner(), floor);
      if (after != null && stays && change.isMove()) {
        side.replace(schema, group, after);
        continue;
      }
      if (unchecked || (before != null && mayHold(side, before, after))) {
        side.folder().remove(id);
      }
      if (after != null && stays) {
        side.add(schema, group, after);
      }
    }
  }

  /** After a move, a document from any earlier role may still be waiting to expire. */
  private static boolean mayHold(IndexPair.Side side, Listing before, @Nullable Listing after) {
    return side.holds(before.owner(), 0) || after == null || !before.owner().equals(after.owner());
  }

  /** What a slice of reconciling came to. */
  enum Outcome {
    NOTHING_TO_DO,
    MORE_TO_DO,
    GROUPS_READY
  }

  /** The groups that are waiting or being reconciled. */
  List<Integer> unready() {
    return backlog.groups().stream()
        .filter(group -> isWaiting(group) || (reconciling != null && reconciling.group() == group))
        .toList();
  }

  /** Reconciles waiting groups until the deadline. */
  Outcome reconcile(ClusterMap map, Clock clock, long deadlineNanos) throws IOException {
    Outcome outcome = Outcome.NOTHING_TO_DO;
    for (Reconciliation work = current(map); work != null; work = current(map)) {
      int group = work.group();
      IndexInfo index = map.index();
      if (index != null) {
        Schema schema = Schema.parse(index.definition());
        long floor = mark(group).floor();
        while (work.step(index, schema, floor)) {
          if (clock.nowNanos() - deadlineNanos >= 0) {
            return outcome == Outcome.NOTHING_TO_DO ? Outcome.MORE_TO_DO : outcome;
          }
        }
      }
      if (!work.scanned()) {
        break;
      }
      work.finish();
      // Only the last batch of moves is sure to be remembered by every listing that it moved.
      long generation = work.generation();
      marks.put(group, mark(group).withGeneration(generation).withFloor(generation - 1));
      stopReconciling();
      outcome = Outcome.GROUPS_READY;
    }
    return outcome;
  }

  private @Nullable Reconciliation current(ClusterMap map) throws IOException {
    if (reconciling != null && isWaiting(reconciling.group())) {
      marks.remove(reconciling.group());
      stopReconciling();
    }
    for (int group : backlog.groups()) {
      if (reconciling == null && isWaiting(group) && group < map.groups().size()) {
        Backlog.Heard heard = backlog.heard(group);
        RecordReader.Scan scan = records.scan(group, indexes.indexId());
        reconciling = new Reconciliation(group, scan);
        long floor = map.group(group).generation();
        marks.put(group, new Mark(heard.resets(), scan.position(), floor, heard.generation()));
        reconciling.start(indexes);
      }
    }
    return reconciling;
  }

  private boolean isWaiting(int group) {
    Mark mark = marks.get(group);
    return mark == null || mark.resets() != backlog.heard(group).resets();
  }

  private Mark mark(int group) {
    return Objects.requireNonNull(marks.get(group));
  }

  /**
   * Stops answering for maps older than {@code settled}, and drops the listings kept for them, as
   * well as those of groups that left while the server was down. Returns whether there were any.
   */
  boolean settle(ClusterMap settled) throws IOException {
    int groups = settled.groups().size();
    marks.replaceAll(
        (group, mark) -> group < groups ? mark.withFloor(settled.group(group).generation()) : mark);
    return indexes.expire(
        role -> {
          Mark mark = marks.get(role.group());
          if (mark != null) {
            return mark.floor();
          }
          boolean left = role.group() < groups && !settled.group(role.group()).involves(self);
          return left ? IndexPair.NOT_HELD : 0;
        });
  }

  /** Everything indexed so far. A deferred snapshot only promises it. */
  Snapshot snapshot(boolean deferred) throws IOException {
    Map<Integer, Mark> ready = new HashMap<>(marks);
    if (reconciling != null) {
      ready.remove(reconciling.group());
    }
    Segments serving = deferred ? indexes.serving().segments() : indexes.serving().refresh();
    Segments standby = deferred ? indexes.standby().segments() : indexes.standby().refresh();
    return new Snapshot(indexes.indexId(), serving, standby, ready, deferred);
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
    indexes.close();
  }
}
