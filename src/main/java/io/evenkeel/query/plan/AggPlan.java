package io.evenkeel.query.plan;

import java.util.List;

/**
 * One aggregation over the listings that match a plan's query, its post filter aside. A listing
 * counts once in a bucket, however many of its values fall in it. {@code subs} run on each bucket's
 * listings.
 */
public sealed interface AggPlan {
  /**
   * A bucket per value, answered by {@code AggPartial.Terms}. A server returns the first {@code
   * limit} in {@code order}. With {@code numeric}, a key is the stored number in decimal.
   */
  record Terms(String field, boolean numeric, int limit, Order order, List<AggPlan> subs)
      implements AggPlan {}

  /** A bucket per range, answered by {@code AggPartial.Buckets}. Ranges may overlap. */
  record Ranges(String field, List<Range> ranges, List<AggPlan> subs) implements AggPlan {}

  /** A bucket per filter, answered by {@code AggPartial.Buckets}. */
  record Filters(List<Node> filters, List<AggPlan> subs) implements AggPlan {}

  /**
   * Every value of a numeric field, answered by {@code AggPartial.Stats}. {@code
   * LuceneLayout.toDouble(stored, floating)} gives a value.
   */
  record Stats(String field, boolean floating) implements AggPlan {}

  /** Stored numbers from {@code min} to {@code max}, both included; empty if {@code min > max}. */
  record Range(long min, long max) {}

  /** The order of a terms aggregation's buckets. Equal counts go by ascending key. */
  enum Order {
    COUNT_DESCENDING,
    COUNT_ASCENDING,
    KEY_ASCENDING,
    KEY_DESCENDING
  }
}
