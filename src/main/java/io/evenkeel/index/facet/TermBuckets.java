package io.evenkeel.index.facet;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.FacetValue;
import java.util.Arrays;
import java.util.function.IntFunction;

/** A terms aggregation's buckets that are not empty, in ascending order of their values. */
final class TermBuckets {
  private static final int SMALL_COUNTS = 64;

  /** The first {@code size} buckets are kept. The rest are as in {@code AggPartial.Terms}. */
  record Kept(int size, long otherCount, long errorBound) {}

  private final int[] keys;
  private final int[] counts;
  private final int size;
  private final IntFunction<FacetValue> values;

  /** It takes the arrays over. {@code values} gives the value of a key. */
  TermBuckets(int[] keys, int[] counts, int size, IntFunction<FacetValue> values) {
    this.keys = keys;
    this.counts = counts;
    this.size = size;
    this.values = values;
  }

  int size() {
    return size;
  }

  FacetValue value(int bucket) {
    return values.apply(keys[bucket]);
  }

  int count(int bucket) {
    return counts[bucket];
  }

  /** Moves the buckets within the plan's limit to the front. */
  Kept limit(AggPlan.Terms plan) {
    int limit = plan.limit();
    if (size <= limit) {
      return new Kept(size, 0, 0);
    }
    // A bucket is kept if its merit is above the cut. Those at the cut fill the rest, in order.
    int sign =
        switch (plan.order()) {
          case COUNT_DESCENDING -> 1;
          case COUNT_ASCENDING -> -1;
          case KEY_ASCENDING, KEY_DESCENDING -> 0;
        };
    int skipped = plan.order() == AggPlan.Order.KEY_DESCENDING ? size - limit : 0;
    int cut = sign == 0 ? 0 : sign * countAt(sign > 0 ? size - limit : limit - 1);
    int roomAtCut = limit;
    for (int i = 0; i < size; i++) {
      roomAtCut -= (cut - sign * counts[i]) >>> 31;
    }
    int kept = 0;
    long otherCount = 0;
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
    return new Kept(kept, otherCount, largestOther);
  }

  /**
   * The count that would have that index if they were sorted. Most are small, so it seldom sorts.
   */
  private int countAt(int index) {
    int[] byCount = new int[SMALL_COUNTS + 1];
    for (int i = 0; i < size; i++) {
      byCount[Math.min(counts[i], SMALL_COUNTS)]++;
    }
    int smaller = 0;
    for (int count = 0; count < SMALL_COUNTS; count++) {
      smaller += byCount[count];
      if (smaller > index) {
        return count;
      }
    }
    int[] large = new int[size - smaller + 1];
    int found = 0;
    for (int i = 0; i < size; i++) {
      large[found] = counts[i];
      found += (SMALL_COUNTS - 1 - counts[i]) >>> 31;
    }
    Arrays.sort(large, 0, found);
    return large[index - smaller];
  }
}
