package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.json.Options;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The {@code min}, {@code max}, {@code avg}, {@code sum} and {@code stats} aggregations. */
record MetricAggregation(String typeName, FacetField field) implements Aggregation {
  static Aggregation parse(ParseContext context, String type, Options options) {
    return new MetricAggregation(type, FacetField.of(context, options, type));
  }

  @Override
  public AggPlan plan() {
    return field.summing(new AggPlan.Stats(field.name(), field.isFloating()));
  }

  private AggPartial.Stats stats(@Nullable AggPartial result) {
    return (AggPartial.Stats)
        field.summary(
            result,
            AggPartial.Stats.EMPTY,
            (value, count) -> new AggPartial.Stats(count, value, value, value * (double) count));
  }

  @Override
  public @Nullable ToDoubleFunction<@Nullable AggPartial> metric(String name) {
    boolean several = typeName.equals("stats");
    return name.matches(several ? "count|min|max|avg|sum" : "|value")
        ? result -> rank(several ? name : typeName, stats(result))
        : null;
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    AggPartial.Stats stats = stats(result);
    if (!typeName.equals("stats")) {
      write("value", typeName, stats, json);
      return;
    }
    json.writeNumberField("count", stats.count());
    for (String metric : List.of("min", "max", "avg", "sum")) {
      write(metric, metric, stats, json);
    }
  }

  private void write(String name, String metric, AggPartial.Stats stats, JsonGenerator json)
      throws IOException {
    if (stats.count() == 0 && metric.equals("sum")) {
      json.writeNumberField(name, 0.0);
    } else {
      field.writeValue(name, value(metric, stats), json);
    }
  }

  /** In an order, the least of no values is above every number, and the greatest is below. */
  private static double rank(String metric, AggPartial.Stats stats) {
    return switch (stats.count() == 0 ? metric : "") {
      case "min" -> Double.POSITIVE_INFINITY;
      case "max" -> Double.NEGATIVE_INFINITY;
      default -> value(metric, stats);
    };
  }

  private static double value(String metric, AggPartial.Stats stats) {
    return switch (metric) {
      case "count" -> (double) stats.count();
      case "min" -> stats.count() == 0 ? Double.NaN : stats.min();
      case "max" -> stats.count() == 0 ? Double.NaN : stats.max();
      case "avg" -> stats.sum() / (double) stats.count();
      default -> stats.sum();
    };
  }
}
