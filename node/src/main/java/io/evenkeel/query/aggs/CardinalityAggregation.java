package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.json.Options;
import java.io.IOException;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The {@code cardinality} aggregation. */
record CardinalityAggregation(AggPlan.Distinct plan) implements Aggregation {
  /** The count is exact up to this, or up to the {@code precision_threshold} if that is more. */
  private static final int EXACT_VALUES = 8191;

  private static final int MAX_THRESHOLD = 40_000;

  static Aggregation parse(ParseContext context, Options options) {
    var field = FacetField.of(context, options, "cardinality");
    int threshold = options.integer("precision_threshold", 0, 0, Integer.MAX_VALUE);
    options.get("execution_hint"); // Only tunes OpenSearch.
    int most = 1 + Math.clamp(threshold, EXACT_VALUES, MAX_THRESHOLD);
    return new CardinalityAggregation(
        new AggPlan.Distinct(field.name(), field.isNumeric(), most, field.missing()));
  }

  @Override
  public String typeName() {
    return "cardinality";
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    json.writeNumberField("value", count(result));
  }

  @Override
  public @Nullable ToDoubleFunction<@Nullable AggPartial> metric(String name) {
    return name.matches("|value") ? result -> (double) count(result) : null;
  }

  private static long count(@Nullable AggPartial result) {
    return result == null ? 0 : ((AggPartial.Distinct) result).count();
  }
}
