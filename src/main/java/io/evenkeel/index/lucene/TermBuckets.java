package io.evenkeel.index.lucene;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import org.apache.lucene.util.IntroSelector;

/**
 * A terms aggregation's buckets, numbered from 0 up to {@code size}. Some may be empty.
 *
 * @param keyOrder compares two buckets by their keys
 */
public record TermBuckets(
    int[] counts, int size, IntFunction<String> keys, IntBinaryOperator keyOrder) {

  /** The buckets within the plan's limit, without sub-aggregations. */
  public AggPartial.Terms limit(AggPlan.Terms plan) {
    int[] buckets = new int[size + 1];
    int filled = 0;
    for (int bucket = 0; bucket < size; bucket++) {
      buckets[filled] = bucket;
      filled += Math.min(1, counts[bucket]);
    }
    int kept = Math.min(filled, plan.limit());
    if (kept < filled) {
      new Selector(buckets, order(plan.order())).select(0, filled, kept);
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
