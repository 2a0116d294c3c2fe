package io.evenkeel.query.aggs;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.json.Options;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a {@code terms} aggregation's buckets that starts with a sub-aggregation's number.
 */
record MetricOrder(List<Level> levels) {
  /** {@code metric} is null for the count. {@code sub} is its place among the sub-aggregations. */
  private record Level(
      int sub, @Nullable ToDoubleFunction<@Nullable AggPartial> metric, boolean descending) {}

  /** An aggregation's name, and then perhaps one of its numbers after a dot or in brackets. */
  private static final Pattern PATH = Pattern.compile("([^.\\[]++)(?:\\.(.++)|\\[([^\\]]++)])?");

  private static final int MOST_LEVELS = 16;

  /** Reads {@code order}, or returns null if that goes by counts and keys alone. */
  static @Nullable MetricOrder parse(Options terms, Aggregations subs) {
    List<JsonNode> entries = terms.list("order");
    if (entries.isEmpty() || entries.getFirst().has("_count") || entries.getFirst().has("_key")) {
      return null;
    }
    List<Level> levels = new ArrayList<>();
    for (JsonNode entry : entries) {
      Options order = ParseContext.options(entry, "order");
      String path = order.soleRemaining("key");
      String direction = order.text(path).toLowerCase(Locale.ROOT);
      if (path.equals("_key") && direction.equals("asc")) {
        break; // That is how ties fall anyway.
      }
      Matcher parts = PATH.matcher(path);
      int sub = parts.matches() ? subs.placeOf(parts.group(1)) : -1;
      var metric =
          sub < 0
              ? null
              : subs.get(sub)
                  .metric(Objects.toString(parts.group(2), Objects.toString(parts.group(3), "")));
      if ((metric == null && !path.equals("_count"))
          || !direction.matches("asc|desc")
          || levels.size() == MOST_LEVELS) {
        throw terms.unsupported("order", path + " " + direction);
      }
      levels.add(new Level(sub, metric, direction.equals("desc")));
    }
    return new MetricOrder(levels);
  }

  /**
   * The plans of the sub-aggregations, with one that does nothing for each that is not compared.
   */
  List<AggPlan> onlyCompared(List<AggPlan> subs) {
    return IntStream.range(0, subs.size())
        .mapToObj(
            sub ->
                levels.stream().anyMatch(level -> level.sub == sub)
                    ? subs.get(sub)
                    : new AggPlan.Filters(List.of(), List.of()))
        .toList();
  }

  /** Compares buckets by their places. One without a number comes last in either direction. */
  Comparator<Integer> of(AggPartial.Terms terms) {
    Comparator<Integer> order = (_, _) -> 0;
    for (Level level : levels) {
      double[] values = new double[terms.counts().length];
      Arrays.setAll(
          values,
          bucket -> {
            List<AggPartial> within = terms.subs().get(bucket);
            double value =
                level.metric == null
                    ? (double) terms.counts()[bucket]
                    : level.metric.applyAsDouble(within.isEmpty() ? null : within.get(level.sub));
            return level.descending ? -value : value;
          });
      order = order.thenComparingDouble(bucket -> values[bucket]);
    }
    return order;
  }
}
