package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.DateMath;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code min}, {@code max}, {@code avg}, {@code sum} and {@code stats} aggregations. */
record MetricAggregation(String typeName, FacetField field) implements Aggregation {
  static Aggregation parse(ParseContext context, String type, Options options) {
    return new MetricAggregation(type, FacetField.of(context, options, type));
  }

  /** With {@code missing}, a second bucket counts the listings that lack a value. */
  @Override
  public AggPlan plan() {
    var stats = new AggPlan.Stats(field.name(), field.isFloating());
    return field.missing() == null
        ? stats
        : new AggPlan.Filters(
            List.of(Node.ALL, Nodes.not(new Node.Exists(field.name()))), List.of(stats));
  }

  private AggPartial.Stats stats(@Nullable AggPartial result) {
    Long missing = field.missingNumber();
    if (missing == null || !(result instanceof AggPartial.Buckets buckets)) {
      return result == null ? AggPartial.Stats.EMPTY : (AggPartial.Stats) result;
    }
    var present =
        buckets.counts()[0] == 0
            ? AggPartial.Stats.EMPTY
            : (AggPartial.Stats) buckets.subs().getFirst().getFirst();
    long lacking = buckets.counts()[1];
    double value = LuceneLayout.toDouble(missing, field.isFloating());
    return lacking == 0
        ? present
        : present.plus(new AggPartial.Stats(lacking, value, value, value * (double) lacking));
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
    DateMath dates = field.dates();
    if (dates != null && stats.count() > 0) {
      json.writeStringField(name + "_as_string", dates.print((long) value));
    }
  }
}
