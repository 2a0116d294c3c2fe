package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;

/** Reads one query of any type, and itself handles those that hold other queries. */
public final class QueryParser {
  private static final Set<String> ON_ONE_FIELD =
      Set.of(
          "term",
          "fuzzy",
          "prefix",
          "wildcard",
          "regexp",
          "terms_set",
          "range",
          "match",
          "match_phrase",
          "match_phrase_prefix",
          "match_bool_prefix",
          "knn");

  private final ParseContext context;
  private final ValueQueries values;
  private int depth;

  public QueryParser(ParseContext context) {
    this(context, 0);
  }

  /** One for queries that lie within that many others. */
  QueryParser(ParseContext context, int depth) {
    this.depth = depth;
    this.context = context;
    this.values = new ValueQueries(context);
  }

  /** A query whose score does not matter. */
  public Node filter(JsonNode json) {
    return Nodes.unscored(parse(json, 1));
  }

  public Node parse(JsonNode json, float boost) {
    ParseContext.checkDepth(++depth);
    Options wrapper = ParseContext.options(json, "query");
    String type = wrapper.soleRemaining("query type");
    Options options = ParseContext.options(wrapper.require(type), type);
    try {
      // A query on one field has its name among the field's options.
      String name = ON_ONE_FIELD.contains(type) ? null : options.optionalText("_name");
      Node node = context.named(name, options, given -> parse(type, given, boost));
      options.finish();
      depth--;
      return node;
    } catch (IllegalArgumentException e) {
      throw ParseContext.unfit("[" + type + "] " + e.getMessage());
    } catch (IndexSearcher.TooManyClauses _) {
      throw ParseContext.tooManyClauses();
    }
  }

  private Node parse(String type, Options options, float boost) {
    return switch (type) {
      case "bool" -> bool(options, ParseContext.boost(options, boost));
      case "dis_max" -> disMax(options, ParseContext.boost(options, boost));
      case "constant_score" ->
          Nodes.constant(parse(options.require("filter"), 1), ParseContext.boost(options, boost));
      case "function_score" -> new FunctionScores(context, this).parse(options, boost);
      case "script_score" -> new FunctionScores(context, this).scriptScore(options, boost);
      case "nested" ->
          NestedQuery.parse(context, this, options, ParseContext.boost(options, boost));
      case "query_string" ->
          parse(QueryString.translate(context, options), ParseContext.boost(options, boost));
      case "boosting" -> new FunctionScores(context, this).boosting(options, boost);
      case "rank_feature" -> new FunctionScores(context, this).rankFeature(options, boost);
      case "more_like_this" -> new MoreLikeThis(context, options, boost).parse();
      case "knn" ->
          onField(
              type,
              options,
              null,
              (field, own) -> KnnQuery.parse(context, this, field, own, boost));
      case "hybrid" -> throw options.error("must be a search's whole query");
      case "wrapper" -> parse(unwrapped(options.text("query")), boost);
      case "multi_match" -> MultiMatch.parse(context, options, boost);
      case "simple_query_string" -> SimpleQueryString.parse(context, options, boost);
      case "match" -> match(type, options, Match.Kind.WORDS, boost);
      case "match_phrase" -> match(type, options, Match.Kind.PHRASE, boost);
      case "match_phrase_prefix" -> match(type, options, Match.Kind.PHRASE_PREFIX, boost);
      case "match_bool_prefix" -> match(type, options, Match.Kind.WORDS_SO_FAR, boost);
      default -> {
        context.countClause();
        yield leaf(type, options, boost);
      }
    };
  }

  /** The query that a {@code wrapper} holds in Base64. */
  static JsonNode unwrapped(String base64) {
    return StrictJson.object(Base64.getDecoder().decode(base64), "parsing_exception");
  }

  private Node leaf(String type, Options options, float boost) {
    return switch (type) {
      case "term" ->
          onField(type, options, "value", (field, own) -> values.term(field, own, boost));
      case "fuzzy" ->
          onField(type, options, "value", (field, own) -> values.fuzzy(field, own, boost));
      case "prefix" -> filterOnField(type, options, "value", boost, values::prefix);
      case "wildcard" -> filterOnField(type, options, "value", boost, values::wildcard);
      case "regexp" -> filterOnField(type, options, "value", boost, values::regexp);
      case "terms_set" ->
          onField(type, options, null, (field, own) -> TermsSet.parse(context, field, own, boost));
      case "range" ->
          filterOnField(
              type, options, null, boost, (field, own) -> RangeQueries.parse(context, field, own));
      case "match_all" -> constant(options, boost, () -> Node.ALL);
      case "match_none" -> constant(options, boost, () -> Node.NONE);
      case "terms" -> constant(options, boost, () -> values.terms(options));
      case "ids" -> constant(options, boost, () -> values.ids(options));
      case "exists" -> constant(options, boost, () -> values.exists(options.text("field")));
      case "script" -> constant(options, boost, () -> Scripts.filter(context, options));
      case "geo_distance" -> constant(options, boost, () -> GeoQueries.distance(context, options));
      case "geo_polygon" -> constant(options, boost, () -> GeoQueries.polygon(context, options));
      case "geo_bounding_box" -> constant(options, boost, () -> GeoQueries.box(context, options));
      default ->
          throw new ApiException(
              400, "parsing_exception", "unknown or unsupported query [" + type + "]");
    };
  }

  private Node match(String type, Options options, Match.Kind kind, float boost) {
    return onField(
        type, options, "query", (field, own) -> Match.parse(context, kind, field, own, boost));
  }

  private Node filterOnField(
      String type,
      Options options,
      @Nullable String shortKey,
      float boost,
      BiFunction<String, Options, Node> filter) {
    return onField(
        type,
        options,
        shortKey,
        (field, own) -> constant(own, boost, () -> filter.apply(field, own)));
  }

  /** A filter that scores its boost. The boost is read first, so it is not taken for a field. */
  private Node constant(Options options, float outer, Supplier<Node> filter) {
    float boost = ParseContext.boost(options, outer);
    return values.scored(filter.get(), boost);
  }

  /** Reads {@code {field: {options}}}, or {@code {field: value}} as the option {@code shortKey}. */
  private Node onField(
      String type,
      Options outer,
      @Nullable String shortKey,
      BiFunction<String, Options, Node> parser) {
    String field = outer.soleRemaining("field");
    JsonNode body = outer.require(field);
    boolean whole = body.isObject() || shortKey == null;
    Options options =
        ParseContext.options(whole ? body : StrictJson.newObject().set(shortKey, body), type);
    Node node =
        context.named(options.optionalText("_name"), options, given -> parser.apply(field, given));
    options.finish();
    return node;
  }

  private Node bool(Options options, float boost) {
    List<Node> must = clauses(options, "must", boost);
    int minimum =
        MinimumShouldMatch.of(
            options.optionalText("minimum_should_match"), options.list("should").size());
    boolean optional = minimum == 0 && !(must.isEmpty() && options.list("filter").isEmpty());
    List<Node> should =
        optional
            ? context.clock().forScores(() -> clauses(options, "should", boost))
            : clauses(options, "should", boost);
    List<Node> filter = clauses(options, "filter", 1);
    List<Node> mustNot = clauses(options, "must_not", 1);
    options.allowOnly("adjust_pure_negative", "true");
    return bool(context, must, should, filter, mustNot, minimum, boost);
  }

  static Node bool(
      ParseContext context,
      List<Node> must,
      List<Node> should,
      List<Node> filter,
      List<Node> mustNot,
      int minimum,
      float boost) {
    if (must.isEmpty() && should.isEmpty() && filter.isEmpty()) {
      context.countClause();
      return mustNot.isEmpty()
          ? Nodes.constant(Node.ALL, boost)
          : Nodes.bool(must, should, List.of(Node.ALL), mustNot, 0);
    }
    return Nodes.bool(must, should, filter, mustNot, minimum);
  }

  private Node disMax(Options options, float boost) {
    options.require("queries");
    return Nodes.disMax(clauses(options, "queries", boost), tieBreaker(options, 0));
  }

  static float tieBreaker(Options options, float fallback) {
    double tieBreaker = options.number("tie_breaker", fallback);
    if (tieBreaker < 0 || tieBreaker > 1) {
      throw options.error("[tie_breaker] must be from 0 to 1");
    }
    return (float) tieBreaker;
  }

  private List<Node> clauses(Options options, String key, float boost) {
    List<JsonNode> given = options.list(key);
    List<Node> clauses = new ArrayList<>(given.size());
    for (int i = 0; i < given.size(); i++) {
      clauses.add(parse(given.get(i), boost));
    }
    return clauses;
  }
}
