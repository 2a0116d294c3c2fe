package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.result.AggPartial;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An aggregation over the listings that pass a filter, in place of the search's matches. */
record ScopedAggregation(Node filter, Aggregation inner) implements Aggregation {
  @Override
  public String typeName() {
    return inner.typeName();
  }

  @Override
  public AggPlan plan() {
    return new AggPlan.Global(List.of(new AggPlan.Filters(List.of(filter), List.of(inner.plan()))));
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    inner.write(within(within(result)), rendering, json);
  }

  private static @Nullable AggPartial within(@Nullable AggPartial bucket) {
    return bucket instanceof AggPartial.Buckets lone && lone.counts()[0] > 0
        ? lone.subs().getFirst().getFirst()
        : null;
  }
}
