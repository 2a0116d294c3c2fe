package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.DateMath;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code min}, {@code max}, {@code avg}, {@code sum} and {@code stats} aggregations. */
record MetricAggregation(String typeName, AggPlan plan, @Nullable DateMath dates)
    implements Aggregation {
  static Aggregation parse(ParseContext context, String type, Options options) {
    String path = options.text("field");
    return switch (context.sortable(path)) {
      case null -> new MetricAggregation(type, new AggPlan.Stats(LuceneLayout.ABSENT, false), null);
      case FieldType.Numeric numeric ->
          new MetricAggregation(type, new AggPlan.Stats(path, numeric.kind().floating()), null);
      case FieldType.Date date ->
          new MetricAggregation(
              type, new AggPlan.Stats(path, false), context.dates(date.format(), options));
      case FieldType other -> throw AggregationParser.wrongType(path, other, type);
    };
  }

  @Override
  public void write(@Nullable AggPartial result, boolean typedKeys, JsonGenerator json)
      throws IOException {
    var stats = result == null ? AggPartial.Stats.EMPTY : (AggPartial.Stats) result;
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
    if (stats.count() == 0 && !metric.equals("sum")) {
      json.writeNullField(name);
      return;
    }
    double value =
        switch (metric) {
          case "min" -> stats.min();
          case "max" -> stats.max();
          case "avg" -> stats.sum() / (double) stats.count();
          default -> stats.sum();
        };
    json.writeNumberField(name, value);
    if (dates != null && stats.count() > 0) {
      json.writeStringField(name + "_as_string", dates.print((long) value));
    }
  }
}
