package io.evenkeel.index.kernel;

import java.util.function.LongBinaryOperator;

/**
 * Keeps the entries with the lowest ranks, in a heap with the worst on top. An entry is any long.
 * What breaks a tie is looked at only when there is one, as it is seldom in the processor's cache.
 */
final class Leaders {
  private final long[] ranks;
  private final long[] entries;
  private final LongBinaryOperator tieOrder;
  private int size;

  /** {@code capacity} is at least 1. {@code tieOrder} is negative if the first entry is better. */
  Leaders(int capacity, LongBinaryOperator tieOrder) {
    this.ranks = new long[capacity];
    this.entries = new long[capacity];
    this.tieOrder = tieOrder;
  }

  boolean isFull() {
    return size == ranks.length;
  }

  /** No entry with a higher rank will be kept. */
  long limit() {
    return isFull() ? ranks[0] : Long.MAX_VALUE;
  }

  /** The entry that would be dropped next. */
  long worst() {
    return entries[0];
  }

  boolean admits(long rank, long entry) {
    return !isFull() || beats(rank, entry, 0);
  }

  /** Adds an entry that it {@linkplain #admits admits}. */
  void add(long rank, long entry) {
    if (isFull()) {
      replaceWorst(rank, entry);
      return;
    }
    int at = size++;
    while (at > 0 && !beats(rank, entry, (at - 1) / 2)) {
      at = moveFrom((at - 1) / 2, at);
    }
    ranks[at] = rank;
    entries[at] = entry;
  }

  /** Removes all entries, and returns them best first. */
  long[] drain() {
    long[] ordered = new long[size];
    while (size > 0) {
      ordered[--size] = entries[0];
      replaceWorst(ranks[size], entries[size]);
    }
    return ordered;
  }

  private void replaceWorst(long rank, long entry) {
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      if (child + 1 < size && beats(ranks[child], entries[child], child + 1)) {
        child++;
      }
      if (!beats(rank, entry, child)) {
        break;
      }
      at = moveFrom(child, at);
    }
    ranks[at] = rank;
    entries[at] = entry;
  }

  private int moveFrom(int from, int to) {
    ranks[to] = ranks[from];
    entries[to] = entries[from];
    return from;
  }

  private boolean beats(long rank, long entry, int other) {
    return rank != ranks[other]
        ? rank < ranks[other]
        : tieOrder.applyAsLong(entry, entries[other]) < 0;
  }
}
