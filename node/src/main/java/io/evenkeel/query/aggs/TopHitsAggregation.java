package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The {@code top_hits} aggregation. Whoever writes the search's own hits writes its hits too. */
record TopHitsAggregation(int number, AggPlan.TopHits plan) implements Aggregation {
  @Override
  public String typeName() {
    return "top_hits";
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    rendering
        .hits()
        .write(number, result == null ? AggPartial.TopHits.NONE : (AggPartial.TopHits) result);
  }
}
