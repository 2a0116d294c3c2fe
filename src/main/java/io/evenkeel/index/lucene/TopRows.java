package io.evenkeel.index.lucene;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/** Keeps the rows with the smallest ranks, compared from left to right. */
final class TopRows {
  /** A document with a rank per sort key, and last its id's hash. */
  record Row(long[] ranks, int doc, float score) {}

  private final int size;
  private final PriorityQueue<Row> worstFirst =
      new PriorityQueue<>((a, b) -> compare(b.ranks(), a.ranks()));
  private long limit = Long.MAX_VALUE;

  /** Keeps {@code size} rows, which is at least 1. */
  TopRows(int size) {
    this.size = size;
  }

  /** No row whose first rank is above this will be kept. */
  long limit() {
    return limit;
  }

  /** Whether a row with these ranks would be kept for now. */
  boolean admits(long[] ranks) {
    return worstFirst.size() < size || compare(ranks, worstFirst.element().ranks()) < 0;
  }

  /** Says that rows with a first rank above this one are not needed. */
  void lowerLimit(long rank) {
    limit = Math.min(limit, rank);
  }

  /** Considers a row. The caller may reuse {@code ranks}. */
  void offer(long[] ranks, int doc, float score) {
    if (!admits(ranks)) {
      return;
    } else if (worstFirst.size() == size) {
      worstFirst.remove();
    }
    worstFirst.add(new Row(ranks.clone(), doc, score));
    if (worstFirst.size() == size) {
      lowerLimit(worstFirst.element().ranks()[0]);
    }
  }

  /** For so few numbers, a plain loop is quicker than {@code Arrays.compare}. */
  private static int compare(long[] a, long[] b) {
    int i = 0;
    while (i < a.length - 1 && a[i] == b[i]) {
      i++;
    }
    return Long.compare(a[i], b[i]);
  }

  /** The rows kept, in any order. */
  List<Row> rows() {
    return new ArrayList<>(worstFirst);
  }
}
