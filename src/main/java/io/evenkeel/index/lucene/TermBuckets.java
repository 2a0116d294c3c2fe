package io.evenkeel.index.lucene;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import org.apache.lucene.util.IntroSelector;

/**
 * A terms aggregation's buckets.
 *
 * @param counts by bucket
 * @param buckets the first {@code filled} entries are those that are not empty, in any order
 * @param keyOrder compares two buckets by their keys
 */
public record TermBuckets(
    int[] counts, int[] buckets, int filled, IntFunction<String> keys, IntBinaryOperator keyOrder) {
  private static final int SMALL_COUNTS = 64;

  /** Of all the counts, some of which may be zero. */
  static TermBuckets of(int[] counts, int size, IntFunction<String> keys, IntBinaryOperator order) {
    int[] buckets = new int[size + 1];
    return new TermBuckets(counts, buckets, listFilled(counts, 0, size, buckets), keys, order);
  }

  /** Lists a range's buckets that are not empty, and returns their number. */
  public static int listFilled(int[] counts, int from, int to, int[] buckets) {
    int filled = 0;
    for (int bucket = from; bucket < to; bucket++) {
      buckets[filled] = bucket;
      filled += -counts[bucket] >>> 31;
    }
    return filled;
  }

  /** The buckets within the plan's limit, without sub-aggregations. */
  public AggPartial.Terms limit(AggPlan.Terms plan) {
    int kept = Math.min(filled, plan.limit());
    if (kept < filled) {
      int end = plan.order() == AggPlan.Order.COUNT_DESCENDING ? frontLargest(kept) : filled;
      new Selector(buckets, order(plan.order())).select(0, end, kept - 1);
    }
    long otherCount = 0;
    long largestOther = 0;
    for (int i = kept; i < filled; i++) {
      otherCount += counts[buckets[i]];
      largestOther = Math.max(largestOther, counts[buckets[i]]);
    }
    var keptKeys = new String[kept];
    long[] keptCounts = new long[kept];
    for (int i = 0; i < kept; i++) {
      keptKeys[i] = keys.apply(buckets[i]);
      keptCounts[i] = counts[buckets[i]];
    }
    return new AggPartial.Terms(
        Arrays.asList(keptKeys), keptCounts, List.of(), otherCount, largestOther);
  }

  /** Moves at least that many of the largest buckets to the front, and returns how many. */
  private int frontLargest(int wanted) {
    int[] byCount = new int[SMALL_COUNTS + 1];
    for (int i = 0; i < filled; i++) {
      byCount[Math.min(counts[buckets[i]], SMALL_COUNTS)]++;
    }
    int least = SMALL_COUNTS;
    for (int found = byCount[least]; found < wanted; found += byCount[least]) {
      least--;
    }
    int end = 0;
    for (int i = 0; i < filled; i++) {
      int bucket = buckets[i];
      buckets[i] = buckets[end];
      buckets[end] = bucket;
      end += (least - 1 - counts[bucket]) >>> 31;
    }
    return end;
  }

  /** Adds the sub-aggregations of a bucket for each kept key. */
  public static AggPartial.Terms withSubs(AggPartial.Terms kept, AggPartial.Buckets byKey) {
    return new AggPartial.Terms(
        kept.keys(), kept.counts(), byKey.subs(), kept.otherCount(), kept.errorBound());
  }

  private IntBinaryOperator order(AggPlan.Order order) {
    return switch (order) {
      case COUNT_DESCENDING ->
          (a, b) -> counts[a] != counts[b] ? counts[b] - counts[a] : keyOrder.applyAsInt(a, b);
      case COUNT_ASCENDING ->
          (a, b) -> counts[a] != counts[b] ? counts[a] - counts[b] : keyOrder.applyAsInt(a, b);
      case KEY_ASCENDING -> keyOrder;
      case KEY_DESCENDING -> (a, b) -> keyOrder.applyAsInt(b, a);
    };
  }

  private static final class Selector extends IntroSelector {
    private final int[] buckets;
    private final IntBinaryOperator order;
    private int pivot;

    Selector(int[] buckets, IntBinaryOperator order) {
      this.buckets = buckets;
      this.order = order;
    }

    @Override
    protected void setPivot(int i) {
      pivot = buckets[i];
    }

    @Override
    protected int comparePivot(int j) {
      return order.applyAsInt(pivot, buckets[j]);
    }

    @Override
    protected void swap(int i, int j) {
      int bucket = buckets[i];
      buckets[i] = buckets[j];
      buckets[j] = bucket;
    }
  }
}
