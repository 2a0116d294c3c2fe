package io.evenkeel.index;

import io.evenkeel.runtime.HeapShare;
import io.evenkeel.store.Change;
import io.evenkeel.store.LogPoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What the record store has reported and the indexer has yet to do. Its size is bounded in two
 * ways. Groups that searches need apply no more while it has no room. Any other whose changes do
 * not fit is reset, and so read back from the store. Thread-safe.
 */
final class Backlog implements AutoCloseable {
  private static final int BYTES_PER_ENTRY = 200;

  /**
   * One log entry's changes, with what had been heard of its group once it came. A split of the
   * group takes its turn as an entry with no changes.
   */
  record Entry(
      int group,
      Heard heard,
      LogPoint point,
      List<Change> changes,
      long bytes,
      long arrivedNanos,
      @Nullable Split split) {}

  /** A group of that depth gave its upper half to another. */
  record Split(int group, int depth, int child) {}

  /**
   * What has been reported of a group: its number of resets, and its newest move since the last.
   */
  record Heard(int resets, long generation) {
    static final Heard NOTHING = new Heard(0, 0);
  }

  /**
   * What the backlogs of a server's indexes share. One may take {@code limitBytes}. Once they have
   * twice that in all, or less if the heap is short, each may take only an equal part of it.
   */
  static final class Room {
    private final long limitBytes;
    private final Set<Backlog> backlogs = ConcurrentHashMap.newKeySet();

    Room(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    private boolean allows(long bytesOfOne) {
      long all = 0;
      for (Backlog each : backlogs) {
        all += each.bytes();
      }
      // Those within their equal parts can take one limit between them, whatever the rest hold.
      long beyond = HeapShare.UNINDEXED_CHANGES.limitWhileHolding(all) - limitBytes;
      return bytesOfOne * backlogs.size() <= limitBytes
          || (bytesOfOne <= limitBytes && all < Math.min(2 * limitBytes, beyond));
    }
  }

  private final Room room;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Heard> groups = new ConcurrentHashMap<>();
  private final Map<Integer, Split> origins = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> splitDepths = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lastSkipped = new HashMap<>();
  private final Set<Integer> unborn = ConcurrentHashMap.newKeySet();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong revision = new AtomicLong();

  Backlog(Room room) {
    this.room = room;
    room.backlogs.add(this);
  }

  /** Half of its limit is left for the entries that are already being applied. */
  boolean hasRoom() {
    return bytes.get() == 0 || room.allows(2 * bytes.get());
  }

  /** Adds an entry if it fits, and otherwise resets its group. */
  synchronized void add(int group, LogPoint point, List<Change> changes, long nowNanos) {
    if (heard(group).resets() == 0
        || (bytes.get() > 0 && !room.allows(bytes.get() + sizeOf(changes)))) {
      reset(group);
    } else {
      addRegardless(group, point, changes, nowNanos);
    }
  }

  private static long sizeOf(List<Change> changes) {
    return BYTES_PER_ENTRY + Change.bytes(changes);
  }

  synchronized void addRegardless(int group, LogPoint point, List<Change> changes, long nowNanos) {
    long size = sizeOf(changes);
    long generation = 0;
    for (Change change : changes) {
      generation = Math.max(generation, change.latest().owner().generation());
    }
    Heard heard = heard(group);
    if (generation > heard.generation()) {
      note(group, new Heard(heard.resets(), generation));
    }
    bytes.addAndGet(size);
    entries.add(new Entry(group, heard(group), point, changes, size, nowNanos, null));
  }

  /** Notes the position of an entry that is not added, because it changes nothing here. */
  synchronized void skipped(int group, long position) {
    lastSkipped.put(group, position);
  }

  /** Whether a skipped entry shows that no change up to that position waits, or is yet to come. */
  synchronized boolean isPast(int group, long position) {
    return entries.isEmpty() && lastSkipped.getOrDefault(group, 0L) >= position;
  }

  synchronized void split(Split split, long nowNanos) {
    skipped(split.child, lastSkipped.getOrDefault(split.group, 0L));
    Heard whole = heard(split.group);
    origins.put(split.child, split);
    splitDepths.put(split.group, split.depth);
    unborn.add(split.child);
    note(split.child, new Heard(heard(split.child).resets() + 1, whole.generation()));
    entries.add(new Entry(split.group, whole, LogPoint.ORIGIN, List.of(), 0, nowNanos, split));
  }

  /** The split that made a group, unless it has been reset since. */
  @Nullable Split origin(int group) {
    return origins.get(group);
  }

  /** Whether the store has split the group since it had that depth. */
  boolean hasSplit(int group, int depth) {
    return splitDepths.getOrDefault(group, -1) >= depth;
  }

  /** Whether entries from before the split that made the group may still wait here. */
  boolean isUnborn(int group) {
    return unborn.contains(group);
  }

  /** A group that still stands in for this one, because their split waits here, is reset too. */
  synchronized void reset(int group) {
    Split origin = origins.remove(group);
    if (origin != null && isUnborn(group)) {
      reset(origin.group);
    }
    lastSkipped.remove(group);
    splitDepths.remove(group);
    note(group, new Heard(heard(group).resets() + 1, 0));
  }

  /** The oldest entry, which stays until it is {@linkplain #done done}. */
  @Nullable Entry peek() {
    return entries.peek();
  }

  void done() {
    Entry entry = entries.remove();
    bytes.addAndGet(-entry.bytes());
    if (entry.split != null) {
      unborn.remove(entry.split.child);
    }
  }

  long bytes() {
    return bytes.get();
  }

  Heard heard(int group) {
    return groups.getOrDefault(group, Heard.NOTHING);
  }

  Set<Integer> groups() {
    return groups.keySet();
  }

  /** Rises after every change to what {@link #heard} returns. */
  long revision() {
    return revision.get();
  }

  @Override
  public void close() {
    room.backlogs.remove(this);
  }

  private void note(int group, Heard heard) {
    groups.put(group, heard);
    revision.incrementAndGet();
  }
}
