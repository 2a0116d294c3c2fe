package io.evenkeel.query.result;

import java.util.List;

/**
 * One aggregation's result over some of the listings.
 *
 * <p>{@code subs} is empty if the plan has no sub-aggregations. Otherwise it has an entry per
 * bucket, which holds a result per sub-aggregation, or nothing if the bucket is empty.
 */
public sealed interface AggPartial {
  /**
   * Buckets by value, in any order, none of them empty.
   *
   * @param otherCount the sum of the counts that the plan's limit left out
   * @param errorBound the most that any one count may lack. On a server, it is the largest count
   *     left out, or 0
   */
  record Terms(
      List<String> keys,
      long[] counts,
      List<List<AggPartial>> subs,
      long otherCount,
      long errorBound)
      implements AggPartial {}

  /** One bucket per range or filter of the plan, in the plan's order. */
  record Buckets(long[] counts, List<List<AggPartial>> subs) implements AggPartial {}

  /** A result without buckets. It travels in the layout that its record declares. */
  sealed interface Summary extends AggPartial {
    /** The result over both sets of listings. The other is of the same aggregation. */
    Summary plus(Summary other);
  }

  /** A summary of numbers. */
  record Stats(long count, double min, double max, double sum) implements Summary {
    public static final Stats EMPTY =
        new Stats(0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0);

    @Override
    public Stats plus(Summary summary) {
      var other = (Stats) summary;
      return new Stats(
          count + other.count, Math.min(min, other.min), Math.max(max, other.max), sum + other.sum);
    }
  }
}
