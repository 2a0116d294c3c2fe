package io.evenkeel.query.result;

import java.util.List;

/**
 * The answer to a plan over some of the listings.
 *
 * @param hits at most the plan's {@code topN}, in {@link Hit#order}
 * @param aggs one per aggregation of the plan, or none at all if the query matched nothing
 */
public record Partial(long total, List<Hit> hits, List<AggPartial> aggs) {
  public static final Partial EMPTY = new Partial(0, List.of(), List.of());
}
