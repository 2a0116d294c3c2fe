package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.json.Options;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The {@code value_count} aggregation. */
record ValueCountAggregation(AggPlan plan) implements Aggregation {
  /** With {@code missing}, a second bucket counts the listings that lack a value. */
  static Aggregation parse(ParseContext context, Options options) {
    String path = options.text("field");
    if (path.equals(LuceneLayout.ID) || context.constantOf(path) != null) {
      return new ValueCountAggregation(
          new AggPlan.Filters(List.of(Node.NONE, Node.ALL), List.of()));
    }
    String name = context.luceneName(path);
    AggPlan values =
        context.aggregated(path) instanceof FieldType.Exact
            ? new AggPlan.Terms(name, false, 1, AggPlan.Order.COUNT_DESCENDING, List.of())
            : new AggPlan.Stats(name, false);
    Node lacking =
        options.optionalText("missing") == null ? Node.NONE : Nodes.not(new Node.Exists(name));
    return new ValueCountAggregation(
        new AggPlan.Filters(List.of(Node.ALL, lacking), List.of(values)));
  }

  @Override
  public String typeName() {
    return "value_count";
  }

  private static long count(@Nullable AggPartial result) {
    return switch (result) {
      case AggPartial.Buckets both ->
          both.counts()[1] + (both.counts()[0] == 0 ? 0 : count(both.subs().getFirst().getFirst()));
      case AggPartial.Terms keywords ->
          Arrays.stream(keywords.counts()).sum() + keywords.otherCount();
      case AggPartial.Stats numbers -> numbers.count();
      case null, default -> 0;
    };
  }

  @Override
  public @Nullable ToDoubleFunction<@Nullable AggPartial> metric(String name) {
    return name.matches("|value") ? result -> (double) count(result) : null;
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    json.writeNumberField("value", count(result));
  }
}
