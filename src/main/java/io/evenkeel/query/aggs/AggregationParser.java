package io.evenkeel.query.aggs;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.parse.QueryParser;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.json.Options;
import java.util.ArrayList;
import java.util.List;

/** Reads the {@code aggs} of a search. */
public final class AggregationParser {
  private static final int MAX_AGGREGATIONS = 100;
  private static final int MAX_DEPTH = 5;
  private static final int MAX_BUCKETS = 65_535;

  private final ParseContext context;
  private int count;

  public AggregationParser(ParseContext context) {
    this.context = context;
  }

  /** Reads the aggregations among a search's options. */
  public Aggregations parse(Options search) {
    Aggregations aggregations = children(search, 0);
    checkBuckets(aggregations.plans());
    return aggregations;
  }

  private Aggregations children(Options parent, int depth) {
    Options names = parent.object(parent.has("aggs") ? "aggs" : "aggregations");
    List<Aggregations.Named> all = new ArrayList<>();
    for (String name : names.remaining()) {
      if (++count > MAX_AGGREGATIONS || depth >= MAX_DEPTH) {
        throw names.error(
            "is limited to "
                + MAX_AGGREGATIONS
                + " aggregations, nested at most "
                + MAX_DEPTH
                + " deep");
      }
      Options options = names.object(name);
      JsonNode meta = options.get("meta");
      Aggregations subs = children(options, depth + 1);
      String type = options.soleRemaining("aggregation type");
      all.add(new Aggregations.Named(name, aggregation(type, options.require(type), subs), meta));
    }
    return new Aggregations(all);
  }

  private Aggregation aggregation(String type, JsonNode body, Aggregations subs) {
    if (type.equals("filter")) {
      return FilterBuckets.single(type, new QueryParser(context).filter(body), subs);
    }
    Options options = ParseContext.options(body, type);
    Aggregation aggregation =
        switch (type) {
          case "terms" -> new TermsAggregation(context, options, subs);
          case "range", "date_range" -> RangeBuckets.parse(context, type, options, subs);
          case "filters" -> FilterBuckets.parse(new QueryParser(context), options, subs);
          case "missing" -> {
            String path = options.text("field");
            Node present = context.sortable(path) == null ? Node.NONE : new Node.Exists(path);
            yield FilterBuckets.single(type, Nodes.not(present), subs);
          }
          case "min", "max", "avg", "sum", "stats" -> {
            if (!subs.isEmpty()) {
              throw options.error("cannot accept sub-aggregations");
            }
            yield MetricAggregation.parse(context, type, options);
          }
          default ->
              throw new ApiException(
                  400, "parsing_exception", "unknown or unsupported aggregation [" + type + "]");
        };
    options.finish();
    return aggregation;
  }

  /** The most buckets that one server may return, which is refused past the limit. */
  private static long checkBuckets(List<AggPlan> plans) {
    long total = 0;
    for (AggPlan plan : plans) {
      total +=
          switch (plan) {
            case AggPlan.Terms terms -> terms.limit() * (1 + checkBuckets(terms.subs()));
            case AggPlan.Ranges ranges ->
                ranges.ranges().size() * (1 + checkBuckets(ranges.subs()));
            case AggPlan.Filters filters ->
                filters.filters().size() * (1 + checkBuckets(filters.subs()));
            case AggPlan.Stats _ -> 0;
          };
    }
    if (total > MAX_BUCKETS) {
      throw new ApiException(
          400,
          "too_many_buckets_exception",
          "the aggregations may need "
              + total
              + " buckets, but the limit is "
              + MAX_BUCKETS
              + "; lower [size] or [shard_size]");
    }
    return total;
  }

  static ApiException wrongType(String path, FieldType type, String aggregation) {
    return ApiException.badRequest(
        "Field [%s] of type [%s] is not supported for aggregation [%s]"
            .formatted(path, type.name(), aggregation));
  }
}
