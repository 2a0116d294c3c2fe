package io.evenkeel.query.aggs;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.parse.QueryParser;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.json.Options;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the {@code aggs} of a search. */
public final class AggregationParser {
  private static final int MAX_AGGREGATIONS = 100;
  private static final int MAX_DEPTH = 5;

  /** With more levels of {@code terms} than this, each server sends fewer values for each. */
  private static final int MOST_EXACT_LEVELS = 2;

  private final ParseContext context;
  private final BiFunction<Options, Node, Plan> hitLists;
  private final List<AggPlan> hidden = new ArrayList<>(0);
  private final @Nullable Node counted;
  private final @Nullable ShownKeys shownKeys;
  private Node query;
  private int count;
  private int hitListCount;
  private int exactValues = TermsAggregation.EXACT_VALUES;

  /**
   * For one search, whose scored query is given.
   *
   * @param counted the listings to aggregate, if they are not the matches of the search's plan
   * @param hitLists reads the options of a {@code top_hits}, and plans it with a query for its
   *     scores
   */
  public AggregationParser(
      ParseContext context,
      Node query,
      @Nullable Node counted,
      BiFunction<Options, Node, Plan> hitLists) {
    this.counted = counted;
    this.context = context;
    this.query = query;
    this.hitLists = hitLists;
    var known = context.circumstances().shownKeys();
    shownKeys = known == null ? null : new ShownKeys(known);
  }

  /** Reads the aggregations among a search's options. */
  public Aggregations parse(Options search) {
    JsonNode all = search.get(search.has("aggs") ? "aggs" : "aggregations");
    if (all == null) {
      return Aggregations.NONE;
    }
    exactValues = shownKeys != null || termsLevels(all) > MOST_EXACT_LEVELS ? 0 : exactValues;
    Aggregations outermost = children(search, 0);
    // A search of several indexes is run again as a whole instead.
    if (shownKeys != null && !context.isAmongOthers()) {
      shownKeys.findFirst(context.preliminaries(), query, outermost.plans());
    }
    return outermost;
  }

  private static int termsLevels(JsonNode byName) {
    int most = 0;
    for (JsonNode each : byName) {
      int below = termsLevels(each.path(each.has("aggs") ? "aggs" : "aggregations"));
      most = Math.max(most, below + (each.has("terms") ? 1 : 0));
    }
    return most;
  }

  /** Has the servers run a plan whose result is not shown as it is, and returns a number for it. */
  public int hide(AggPlan plan) {
    hidden.add(plan);
    return hidden.size() - 1;
  }

  /** What the servers are to run: the aggregations that were read, and then the hidden ones. */
  public List<AggPlan> plans(Aggregations shown) {
    List<AggPlan> plans = shownKeys == null ? shown.plans() : shownKeys.putIn(shown.plans());
    return hidden.isEmpty()
        ? plans
        : Stream.concat(plans.stream(), hidden.reversed().stream()).toList();
  }

  ParseContext context() {
    return context;
  }

  /** How many of a {@code terms} aggregation's values each server sends at least. */
  int exactValues() {
    return exactValues;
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
      Node outer = query;
      if (options.has("global")) {
        if (depth > 0) {
          throw options.error("cannot be a [global] sub-aggregation");
        }
        query = Nodes.constant(Node.ALL, 1);
      }
      Aggregations subs =
          context
              .nesting()
              .at(NestedBuckets.levelsWithin(context, options), () -> children(options, depth + 1));
      query = outer;
      String type = options.soleRemaining("aggregation type");
      Aggregation aggregation = aggregation(type, options.require(type), subs);
      if (shownKeys != null && aggregation instanceof TermsAggregation terms) {
        aggregation = shownKeys.add(terms);
      }
      if (counted != null && depth == 0 && !type.equals("global")) {
        aggregation = new ScopedAggregation(counted, aggregation);
      }
      all.add(new Aggregations.Named(name, aggregation, meta));
    }
    return new Aggregations(all, shownKeys);
  }

  private Aggregation aggregation(String type, JsonNode body, Aggregations subs) {
    if (type.equals("filter")) {
      return FilterBuckets.single(type, new QueryParser(context).filter(body), subs);
    }
    Options options = ParseContext.options(body, type);
    Aggregation aggregation =
        switch (type) {
          case "terms" -> new TermsAggregation(this, options, subs);
          case "histogram", "date_histogram" ->
              new HistogramAggregation(context, type, options, subs);
          case "global" -> FilterBuckets.global(context.preliminaries().scope(), subs);
          case "nested", "reverse_nested" ->
              FilterBuckets.single(type, NestedBuckets.plan(context, type, options, subs), subs);
          case "range", "date_range" -> RangeBuckets.parse(context, type, options, subs);
          case "filters" -> FilterBuckets.parse(new QueryParser(context), options, subs);
          case "missing" -> {
            String path = options.text("field");
            Node present = context.sortable(path) == null ? Node.NONE : new Node.Exists(path);
            yield FilterBuckets.single(type, Nodes.not(present), subs);
          }
          case "min", "max", "avg", "sum", "stats" ->
              MetricAggregation.parse(context, type, leaf(options, subs));
          case "cardinality" -> CardinalityAggregation.parse(context, leaf(options, subs));
          case "percentiles" -> PercentilesAggregation.parse(context, leaf(options, subs));
          case "value_count" -> ValueCountAggregation.parse(context, leaf(options, subs));
          case "composite" -> CompositeAggregation.parse(context, options, subs);
          case "geotile_grid" -> GeoAggregations.tiles(context, options, subs);
          case "geo_distance" -> GeoAggregations.rings(context, options, subs);
          case "top_hits" -> topHits(leaf(options, subs));

          default ->
              throw new ApiException(
                  400, "parsing_exception", "unknown or unsupported aggregation [" + type + "]");
        };
    options.finish();
    return aggregation;
  }

  private Aggregation topHits(Options options) {
    if (!context.nesting().levels().isEmpty()) {
      throw options.error(
          "is not supported on nested objects. Put it within [reverse_nested], or use [inner_hits]");
    }
    return new TopHitsAggregation(
        hitListCount++, new AggPlan.TopHits(hitLists.apply(options, query), false));
  }

  private static Options leaf(Options options, Aggregations subs) {
    if (!subs.isEmpty()) {
      throw options.error("cannot accept sub-aggregations");
    }
    return options;
  }

  /**
   * The most buckets that the plans can give, or more than the limit if only their results can
   * tell.
   */
  public static double mostBuckets(List<AggPlan> plans) {
    double total = 0;
    for (AggPlan plan : plans) {
      total +=
          switch (plan) {
            case AggPlan.Terms terms -> terms.limit() * (1 + mostBuckets(terms.subs()));
            case AggPlan.Ranges ranges -> ranges.ranges().size() * (1 + mostBuckets(ranges.subs()));
            case AggPlan.Filters filters ->
                filters.filters().size() * (1 + mostBuckets(filters.subs()));
            case AggPlan.Nested _, AggPlan.Holders _ -> 1 + mostBuckets(plan.subs());
            case AggPlan.Stats _, AggPlan.Distinct _ -> 0;
            default -> AggPlan.MAX_BUCKETS + 1;
          };
    }
    return total;
  }

  static ApiException wrongType(String path, FieldType type, String aggregation) {
    return ApiException.badRequest(
        "Field [%s] of type [%s] is not supported for aggregation [%s]"
            .formatted(path, type.name(), aggregation));
  }
}
