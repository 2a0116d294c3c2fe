package io.evenkeel.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.Circumstances;
import io.evenkeel.query.parse.Fusion;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.parse.QueryParser;
import io.evenkeel.query.parse.Rescorers;
import io.evenkeel.query.parse.SortField;
import io.evenkeel.query.parse.SortParser;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What decides a search's hits and their scores: its {@code query}, with its {@code min_score} and
 * {@code rescore}, and its {@code post_filter}. Its alias's filter becomes the context's scope.
 *
 * @param ofFacets the query as it would be without the {@code post_filter}, which has a part in
 *     choosing the hits that {@code hybrid} and {@code rescore} score
 * @param counted the matches of that, if they may not be the query's
 */
record SearchQuery(
    Node query,
    Node ofFacets,
    @Nullable Node counted,
    @Nullable Node postFilter,
    ScoreBasis basis) {
  /** So many of each part's hits score in a hybrid query, unless its page is larger. */
  private static final int HYBRID_DEPTH = 100;

  private static final int MOST_SLICES = 1024;

  static SearchQuery parse(
      ParseContext context, Options search, Circumstances circumstances, long nowMillis) {
    var period = new AtomicLong();
    LongSupplier scoreMillis =
        () -> {
          // Other purposes keep the first page's time themselves.
          if (circumstances.purpose() == Circumstances.Purpose.SEARCH && !isHybrid(search)) {
            period.set(period(search, nowMillis));
          }
          return period.get() == 0 ? nowMillis : ScoreMarks.endMillis(period.get());
        };
    return context
        .clock()
        .withScoresAt(scoreMillis, () -> read(context, search, circumstances, period));
  }

  private static boolean isHybrid(Options search) {
    JsonNode query = search.get("query");
    return query != null && query.size() == 1 && query.has("hybrid");
  }

  /** That of the search's first page, or 0 if it does not sort by score. */
  private static long period(Options search, long nowMillis) {
    int key =
        search.list("sort").stream()
            .flatMap(
                entry ->
                    entry.isObject()
                        ? entry.propertyStream().map(Map.Entry::getKey)
                        : Stream.of(entry.asText()))
            .toList()
            .indexOf("_score");
    if (key < 0) {
      return 0;
    }
    List<JsonNode> cursor = search.list("search_after");
    return ScoreMarks.period(
        key < cursor.size() ? ScoreMarks.in(cursor.get(key).asDouble(), true) : 0, nowMillis);
  }

  private static SearchQuery read(
      ParseContext context, Options search, Circumstances circumstances, AtomicLong period) {
    Node scope =
        circumstances.filter() == null
            ? Node.ALL
            : new QueryParser(context).filter(circumstances.filter());
    if (circumstances.purpose() == Circumstances.Purpose.SCROLL && search.get("slice") != null) {
      scope = Nodes.filtered(scope, slice(search.object("slice")));
    }
    context.preliminaries().narrowTo(scope);
    context.hideFromHits();
    JsonNode postFilterJson = search.get("post_filter");
    Node postFilter =
        postFilterJson == null ? Node.ALL : new QueryParser(context).filter(postFilterJson);
    context.forgetFields();

    JsonNode json = search.get("query");
    boolean hybrid = isHybrid(search);
    Fusion fusion =
        hybrid || search.get("search_pipeline") != null
            ? fusion(context, search, circumstances)
            : null;
    JsonNode aggs = search.get(search.has("aggs") ? "aggs" : "aggregations");
    UnaryOperator<Node> scoring;
    if (hybrid && fusion != null) {
      if (search.has("search_after")
          && sort(context, search).anyMatch(SortKey.Score.class::isInstance)) {
        throw ApiException.badRequest(
            "[hybrid] does not support [search_after] by [_score], since writes move its scores");
      }
      Options options = search.object("query").object("hybrid");
      var fused = fusion.hybrid(context, options, defaultDepth(context, search, options));
      scoring = among -> context.withMinScore(fused.apply(among), search);
    } else {
      Node unasked =
          search.has("suggest") && aggs == null ? Node.NONE : Nodes.constant(Node.ALL, 1);
      Node plain =
          context.withMinScore(
              search, _ -> json == null ? unasked : new QueryParser(context).parse(json, 1));
      scoring = _ -> plain;
    }
    if (!search.list("rescore").isEmpty()
        && (search.has("collapse") || sort(context, search).findAny().isPresent())) {
      throw ApiException.badRequest("[rescore] cannot be used with [sort] or [collapse]");
    }
    var rescorers = new Rescorers(context, search);
    Node query = rescorers.apply(scoring.apply(postFilter), postFilter);
    Node ofFacets = query;
    Node counted = null;
    boolean matchesDiffer = hybrid && search.has("min_score");
    if (postFilterJson != null
        && aggs != null
        && (matchesDiffer || aggs.findValue("top_hits") != null)) {
      Node unfiltered = scoring.apply(Node.ALL);
      ofFacets = rescorers.apply(unfiltered, Node.ALL);
      counted = matchesDiffer ? Nodes.unscored(Nodes.filtered(unfiltered, scope)) : null;
    }
    return new SearchQuery(
        query,
        ofFacets,
        counted,
        postFilterJson == null ? null : postFilter,
        new ScoreBasis(
            context.newestField(), context.weighsTerms(), period.get(), context.hasRespelled()));
  }

  /** Slices by id are as good as those by any field, and no edit moves a listing between them. */
  private static Node slice(Options options) {
    options.require("id");
    options.require("max");
    options.get("field");
    int count = options.integer("max", 0, 2, MOST_SLICES);
    var slice = new Node.Slice(options.integer("id", 0, 0, count - 1), count);
    options.finish();
    return slice;
  }

  /** The depth decides every score, so it must be the same for all pages. */
  private static int defaultDepth(ParseContext context, Options search, Options hybrid) {
    int size = search.integer("size", 10, 0, Integer.MAX_VALUE);
    int depth = Math.max(size, HYBRID_DEPTH);
    if (search.integer("from", 0, 0, Integer.MAX_VALUE) > depth - size
        && !hybrid.has("pagination_depth")
        && (sort(context, search).findAny().isEmpty()
            || sort(context, search).anyMatch(SortKey.Score.class::isInstance))) {
      throw ApiException.badRequest(
          "[hybrid] needs a [pagination_depth], the same on every page, to page past %d hits"
              .formatted(depth));
    }
    return depth;
  }

  private static Stream<SortKey> sort(ParseContext context, Options search) {
    return new SortParser(context).parse(search.list("sort")).stream().map(SortField::key);
  }

  private static Fusion fusion(ParseContext context, Options search, Circumstances circumstances) {
    if (search.get("search_pipeline") instanceof ObjectNode inline) {
      return Fusion.of(inline);
    }
    String name = search.text("search_pipeline", context.schema().defaultPipeline());
    return Fusion.of(
        name.equals("_none") ? StrictJson.newObject() : circumstances.pipelines().apply(name));
  }
}
