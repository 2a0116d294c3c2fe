package io.evenkeel.query.result;

import io.evenkeel.query.plan.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The answer to a plan over some of the listings.
 *
 * @param hits at most the plan's {@code topN}, in {@link Hit#order}
 * @param aggs one per aggregation of the plan, or none at all if the query matched nothing
 */
public record Partial(long total, List<Hit> hits, List<AggPartial> aggs) {
  public static final Partial EMPTY = new Partial(0, List.of(), List.of());

  public boolean isEmpty() {
    return total == 0 && hits.isEmpty() && aggs.isEmpty();
  }

  /** The answer over the listings of all the parts, which must not overlap. */
  public static Partial merge(Plan plan, List<Partial> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    Comparator<Hit> order = Hit.order(plan);
    long total = 0;
    List<Hit> hits = List.of();
    List<List<AggPartial>> aggs = new ArrayList<>();
    for (Partial part : parts) {
      total += part.total;
      hits = mergeHits(hits, part.hits, order, plan.topN());
      if (!part.aggs.isEmpty()) {
        aggs.add(part.aggs);
      }
    }
    return new Partial(total, hits, AggMerge.all(plan.aggs(), aggs));
  }

  private static List<Hit> mergeHits(List<Hit> a, List<Hit> b, Comparator<Hit> order, int topN) {
    if (b.isEmpty()
        || topN == 0
        || (a.size() == topN && order.compare(a.getLast(), b.getFirst()) <= 0)) {
      return a;
    }
    int size = Math.min(topN, a.size() + b.size());
    List<Hit> merged = new ArrayList<>(size);
    int i = 0;
    int j = 0;
    while (merged.size() < size) {
      boolean fromA = j == b.size() || (i < a.size() && order.compare(a.get(i), b.get(j)) <= 0);
      merged.add(fromA ? a.get(i++) : b.get(j++));
    }
    return merged;
  }
}
