package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.NumberKind;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The {@code percentiles} aggregation. Each is a value that some listing has. */
record PercentilesAggregation(FacetField field, List<Double> percents, boolean keyed)
    implements Aggregation {
  private static final List<Double> USUAL = List.of(1.0, 5.0, 25.0, 50.0, 75.0, 95.0, 99.0);
  private static final int MOST_PERCENTS = 200;

  static Aggregation parse(ParseContext context, Options options) {
    List<Double> percents =
        options.has("percents")
            ? options.list("percents").stream()
                .map(each -> NumberKind.decimal(each).doubleValue())
                .distinct()
                .sorted()
                .toList()
            : USUAL;
    if (percents.isEmpty()
        || percents.size() > MOST_PERCENTS
        || percents.getFirst() < 0
        || percents.getLast() > 100) {
      throw options.error("needs from 1 to " + MOST_PERCENTS + " [percents], each from 0 to 100");
    }
    options.object("tdigest"); // It tunes OpenSearch's estimate.
    return new PercentilesAggregation(
        FacetField.of(context, options, "percentiles"), percents, options.flag("keyed", true));
  }

  @Override
  public AggPlan plan() {
    return field.summing(new AggPlan.Spread(field.name(), field.isFloating()));
  }

  @Override
  public String typeName() {
    return "tdigest_percentiles";
  }

  private AggPartial.Spread spread(@Nullable AggPartial result) {
    return (AggPartial.Spread)
        field.summary(
            result,
            AggPartial.Spread.EMPTY,
            (value, count) -> new AggPartial.Spread(new double[] {value}, new long[] {count}, 0));
  }

  @Override
  public @Nullable ToDoubleFunction<@Nullable AggPartial> metric(String name) {
    for (double percent : percents) {
      if (List.of(name, name + ".0").contains(String.valueOf(percent))) {
        return result -> spread(result).percentile(percent);
      }
    }
    return null;
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    AggPartial.Spread spread = spread(result);
    if (keyed) {
      json.writeObjectFieldStart("values");
      for (double percent : percents) {
        field.writeValue(String.valueOf(percent), spread.percentile(percent), json);
      }
      json.writeEndObject();
      return;
    }
    json.writeArrayFieldStart("values");
    for (double percent : percents) {
      json.writeStartObject();
      json.writeNumberField("key", percent);
      field.writeValue("value", spread.percentile(percent), json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
