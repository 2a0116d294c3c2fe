package io.evenkeel.index.lucene;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/** Keeps the rows with the smallest ranks, compared from left to right. */
public final class TopRows {
  /** A document with a rank per sort key, and last its id's hash. */
  public record Row(long[] ranks, int doc, float score) {}

  private final int size;
  private final PriorityQueue<Row> worstFirst =
      new PriorityQueue<>((a, b) -> compare(b.ranks(), a.ranks()));
  private long limit = Long.MAX_VALUE;

  /** Keeps {@code size} rows, which is at least 1. */
  public TopRows(int size) {
    this.size = size;
  }

  /** No row whose first rank is above this will be kept. */
  public long limit() {
    return limit;
  }

  /** The hash of the row that would be dropped next, or the highest there is if none would. */
  public long lastHash() {
    if (worstFirst.size() < size) {
      return Long.MAX_VALUE;
    }
    long[] ranks = worstFirst.element().ranks();
    return ranks[ranks.length - 1];
  }

  /** Whether a row with these ranks would be kept for now. */
  public boolean admits(long[] ranks) {
    return worstFirst.size() < size || compare(ranks, worstFirst.element().ranks()) < 0;
  }

  /** Says that rows with a first rank above this one are not needed. */
  public void lowerLimit(long rank) {
    limit = Math.min(limit, rank);
  }

  /** Considers a row. The caller may reuse {@code ranks}. */
  public void offer(long[] ranks, int doc, float score) {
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
  public List<Row> rows() {
    return new ArrayList<>(worstFirst);
  }
}
