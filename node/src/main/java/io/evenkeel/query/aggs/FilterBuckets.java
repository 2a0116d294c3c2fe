package io.evenkeel.query.aggs;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.QueryParser;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Reads the {@code filters} aggregation, and makes those of one bucket. */
final class FilterBuckets {
  private FilterBuckets() {}

  static Aggregation single(String type, Node filter, Aggregations subs) {
    return of(type, FixedBuckets.Layout.SINGLE, Map.of("", filter), subs);
  }

  /** One bucket, whose listings the plan chooses without a filter. */
  static Aggregation single(String type, AggPlan plan, Aggregations subs) {
    return new FixedBuckets(type, plan, FixedBuckets.Layout.SINGLE, List.of(label("")), subs);
  }

  /** One bucket of every listing that an alias's filter leaves, whatever the query. */
  static Aggregation global(Node scope, Aggregations subs) {
    return new ScopedAggregation(scope, single("global", Node.ALL, subs));
  }

  static Aggregation parse(QueryParser queries, Options options, Aggregations subs) {
    JsonNode given = options.require("filters");
    Map<String, Node> filters = new LinkedHashMap<>();
    if (given.isArray()) {
      given.forEach(filter -> filters.put(String.valueOf(filters.size()), queries.filter(filter)));
    } else {
      given
          .propertyStream()
          .sorted(Map.Entry.comparingByKey())
          .forEach(e -> filters.put(e.getKey(), queries.filter(e.getValue())));
    }
    if (filters.isEmpty()) {
      throw options.error("[filters] cannot be empty");
    }
    String otherKey = options.text("other_bucket_key", "_other_");
    if (options.flag("other_bucket", options.has("other_bucket_key"))
        && filters.putIfAbsent(otherKey, Nodes.not(Nodes.anyOf(List.copyOf(filters.values()))))
            != null) {
      throw options.error("has a filter named as its other bucket");
    }
    return of(
        "filters",
        given.isArray() ? FixedBuckets.Layout.ARRAY : FixedBuckets.Layout.KEYED,
        filters,
        subs);
  }

  private static Aggregation of(
      String type, FixedBuckets.Layout layout, Map<String, Node> filters, Aggregations subs) {
    var labels = filters.keySet().stream().map(FilterBuckets::label).toList();
    return new FixedBuckets(
        type,
        new AggPlan.Filters(List.copyOf(filters.values()), subs.plans()),
        layout,
        labels,
        subs);
  }

  private static Supplier<FixedBuckets.Label> label(String key) {
    return () -> new FixedBuckets.Label(key, StrictJson.newObject());
  }
}
