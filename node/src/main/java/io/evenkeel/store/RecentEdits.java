package io.evenkeel.store;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells without reading the disk that an id has not been edited lately. Ids share slots, so it can
 * suspect an edit that did not happen, and never misses one. One thread adds, and any may ask.
 */
final class RecentEdits {
  private static final int SLOTS = 4096;

  private final AtomicLongArray lastPositions = new AtomicLongArray(SLOTS);
  private final long knownAfter;

  /** It will be given every entry after that position. */
  RecentEdits(long knownAfter) {
    this.knownAfter = knownAfter;
  }

  void add(Entry entry) {
    for (Edit edit : entry.edits()) {
      lastPositions.accumulateAndGet(slot(edit.hash()), entry.position(), Math::max);
    }
  }

  boolean noneAfter(long position, long hash) {
    return position >= knownAfter && position >= lastPositions.get(slot(hash));
  }

  /** The high bits pick the group, so the low ones pick the slot. */
  private static int slot(long hash) {
    return (int) hash & (SLOTS - 1);
  }
}
