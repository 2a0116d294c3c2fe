package io.evenkeel.index.lucene;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts a terms aggregation's buckets down to its plan's limit. */
public final class TermBuckets {
  private TermBuckets() {}

  /** The result for these distinct keys and their positive counts, without sub-aggregations. */
  public static AggPartial.Terms limit(AggPlan.Terms plan, List<String> keys, long[] counts) {
    if (keys.size() <= plan.limit()) {
      return new AggPartial.Terms(keys, counts, List.of(), 0, 0);
    }
    List<Integer> sorted =
        IntStream.range(0, keys.size()).boxed().sorted(order(plan, keys, counts)).toList();
    List<Integer> kept = sorted.subList(0, plan.limit());
    long[] leftOut = sorted.stream().skip(plan.limit()).mapToLong(i -> counts[i]).toArray();
    return new AggPartial.Terms(
        kept.stream().map(keys::get).toList(),
        kept.stream().mapToLong(i -> counts[i]).toArray(),
        List.of(),
        Arrays.stream(leftOut).sum(),
        Arrays.stream(leftOut).max().orElse(0));
  }

  private static Comparator<Integer> order(AggPlan.Terms plan, List<String> keys, long[] counts) {
    Comparator<Integer> byKey =
        plan.numeric()
            ? Comparator.comparingLong(i -> Long.parseLong(keys.get(i)))
            : (a, b) -> SortValue.compareText(keys.get(a), keys.get(b));
    Comparator<Integer> byCount = Comparator.comparingLong(i -> counts[i]);
    return switch (plan.order()) {
      case COUNT_DESCENDING -> byCount.reversed().thenComparing(byKey);
      case COUNT_ASCENDING -> byCount.thenComparing(byKey);
      case KEY_ASCENDING -> byKey;
      case KEY_DESCENDING -> byKey.reversed();
    };
  }
}
