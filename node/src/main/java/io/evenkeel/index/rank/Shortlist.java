package io.evenkeel.index.rank;

/**
 * The best few of some matches under two sort keys, each given as a number of which less is better.
 * It rules the others out before their rows, and any texts in them, are made.
 */
final class Shortlist {
  /** It is a sorted array, which is slow for more. */
  static final int LONGEST = 128;

  private final long[] firsts;
  private final long[] seconds;
  private final boolean collapsed;
  private int size;

  /** If {@code collapsed}, only the best match with each second number takes a place. */
  Shortlist(int places, boolean collapsed) {
    firsts = new long[places];
    seconds = new long[places];
    this.collapsed = collapsed;
  }

  void clear() {
    size = 0;
  }

  /** Whether all the places are taken by better matches. */
  boolean rulesOut(long first, long second) {
    return size == firsts.length && compare(size - 1, first, second) < 0;
  }

  void add(long first, long second) {
    if (rulesOut(first, second)) {
      return;
    }
    int at = collapsed ? 0 : size;
    while (at < size && seconds[at] != second) {
      at++;
    }
    if (at < size && firsts[at] <= first) {
      return;
    } else if (at == size) {
      size = Math.min(firsts.length, size + 1);
      at = size - 1;
    }
    for (; at > 0 && compare(at - 1, first, second) > 0; at--) {
      firsts[at] = firsts[at - 1];
      seconds[at] = seconds[at - 1];
    }
    firsts[at] = first;
    seconds[at] = second;
  }

  private int compare(int place, long first, long second) {
    return firsts[place] != first
        ? Long.compare(firsts[place], first)
        : Long.compare(seconds[place], second);
  }
}
