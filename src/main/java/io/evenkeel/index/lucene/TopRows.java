package io.evenkeel.index.lucene;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/** Keeps the rows with the smallest ranks, compared from left to right. */
public final class TopRows {
  /** A document with a rank per sort key, and last its id's hash. */
  public record Row(long[] ranks, int doc, float score) {}

  private final int size;
  private final PriorityQueue<Row> worstFirst =
      new PriorityQueue<>((a, b) -> Arrays.compare(b.ranks(), a.ranks()));
  private long limit = Long.MAX_VALUE;

  /** Keeps {@code size} rows, which is at least 1. */
  public TopRows(int size) {
    this.size = size;
  }

  /** No row whose first rank is above this will be kept. */
  public long limit() {
    return limit;
  }

  /** Says that rows with a first rank above this one are not needed. */
  public void lowerLimit(long rank) {
    limit = Math.min(limit, rank);
  }

  /** Considers a row. The caller may reuse {@code ranks}. */
  public void offer(long[] ranks, int doc, float score) {
    if (worstFirst.size() == size) {
      if (Arrays.compare(ranks, worstFirst.element().ranks()) >= 0) {
        return;
      }
      worstFirst.remove();
    }
    worstFirst.add(new Row(ranks.clone(), doc, score));
    if (worstFirst.size() == size) {
      lowerLimit(worstFirst.element().ranks()[0]);
    }
  }

  /** The rows kept, in any order. */
  public List<Row> rows() {
    return new ArrayList<>(worstFirst);
  }
}
