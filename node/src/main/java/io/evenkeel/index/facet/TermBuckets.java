package io.evenkeel.index.facet;

import static io.evenkeel.index.segment.ColumnVectors.COUNTS_AT_ONCE;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.ColumnVectors;
import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.FacetValue;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;

/** A terms aggregation's buckets that are not empty, in ascending order of their values. */
final class TermBuckets implements OrderedBuckets {
  /** The first {@code size} buckets are kept. The rest are as in {@code AggPartial.Terms}. */
  record Kept(int size, long otherCount, long errorBound) {}

  /**
   * Further buckets, which are past the limit: their sum, and the largest unless that is not next.
   */
  record LeftOut(long count, long largest) {
    static final LeftOut NONE = new LeftOut(0, 0);
  }

  private final int[] keys;
  private final int[] counts;
  private final int size;
  private final LeftOut leftOut;
  private final IntFunction<FacetValue> values;
  private final AtomicLongArray sent;

  /** It takes the arrays over. {@code values} gives the value of a key. */
  TermBuckets(int[] keys, int[] counts, int size, IntFunction<FacetValue> values) {
    this(keys, counts, size, LeftOut.NONE, values, KeywordNotes.NOTHING_SENT);
  }

  TermBuckets(
      int[] keys,
      int[] counts,
      int size,
      LeftOut leftOut,
      IntFunction<FacetValue> values,
      AtomicLongArray sent) {
    this.sent = sent;
    this.leftOut = leftOut;
    this.keys = keys;
    this.counts = counts;
    this.size = size;
    this.values = values;
  }

  @Override
  public void forEach(Sink sink) {
    for (int i = 0; i < size; i++) {
      sink.accept(keys[i], counts[i]);
    }
  }

  @Override
  public FacetValue valueOf(int key) {
    return values.apply(key);
  }

  @Override
  public TermBuckets best(AggPlan.Terms plan, Scratch scratch) {
    return this;
  }

  FacetValue value(int bucket) {
    return values.apply(keys[bucket]);
  }

  /** Writes the first buckets. */
  void write(int buckets, AnswerWriter out) {
    out.terms(keys, counts, buckets, values, sent);
  }

  /** Moves the buckets within the plan's limit to the front. */
  Kept limit(AggPlan.Terms plan) {
    int limit = plan.limit();
    if (size <= limit) {
      return new Kept(size, leftOut.count, leftOut.largest);
    }
    // A bucket is kept if its merit is above the cut. Those at the cut fill the rest, in order.
    int sign =
        switch (plan.order()) {
          case COUNT_DESCENDING -> 1;
          case COUNT_ASCENDING -> -1;
          case KEY_ASCENDING, KEY_DESCENDING -> 0;
        };
    int skipped = plan.order() == AggPlan.Order.KEY_DESCENDING ? size - limit : 0;
    int cut = sign == 0 ? 0 : sign * nthLargest(sign > 0 ? limit : size - limit + 1);
    int roomAtCut = limit;
    for (int i = 0; i < size; i++) {
      roomAtCut -= (cut - sign * counts[i]) >>> 31;
    }
    int kept = 0;
    long otherCount = leftOut.count;
    int largestOther = 0;
    for (int i = 0; i < size; i++) {
      int count = counts[i];
      int margin = sign * count - cut;
      int takesRoom = (~(margin | -margin) & -roomAtCut & (skipped - 1 - i)) >>> 31;
      int keeps = (-margin >>> 31) | takesRoom;
      roomAtCut -= takesRoom;
      keys[kept] = keys[i];
      counts[kept] = count;
      kept += keeps;
      otherCount += count & (keeps - 1);
      largestOther = Math.max(largestOther, count & (keeps - 1));
    }
    return new Kept(kept, otherCount, Math.max(leftOut.largest, largestOther));
  }

  /** The count that would be the nth if they were sorted from the largest down. */
  private int nthLargest(int nth) {
    int length = Math.ceilDiv(size, COUNTS_AT_ONCE) * COUNTS_AT_ONCE;
    int[] padded = counts.length < length ? Arrays.copyOf(counts, length) : counts;
    Arrays.fill(padded, size, length, 0);
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += counts[i];
    }
    return nthLargest(padded, length, nth, sum);
  }

  /** The same for counts that fill whole vectors, and have that sum. It finds one bit at a time. */
  static int nthLargest(int[] counts, int length, int nth, long sum) {
    int found = 0;
    int most = (int) Math.min(Integer.MAX_VALUE, sum / nth);
    for (int bit = Integer.highestOneBit(most); bit > 0; bit >>>= 1) {
      found += bit & ((nth - 1 - ColumnVectors.countAbove(counts, length, found + bit - 1)) >> 31);
    }
    return found;
  }
}
