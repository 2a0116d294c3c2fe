package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.GeoPoint;
import io.evenkeel.schema.value.NumberKind;
import io.evenkeel.schema.value.Units;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** The {@code function_score} query, and those that are special cases of it. */
final class FunctionScores {
  private final ParseContext context;
  private final QueryParser queries;

  FunctionScores(ParseContext context, QueryParser queries) {
    this.context = context;
    this.queries = queries;
  }

  Node parse(Options options, float outer) {
    return withBoostAndMinScore(options, outer, this::rescored);
  }

  Node scriptScore(Options options, float outer) {
    return withBoostAndMinScore(options, outer, this::scripted);
  }

  private Node withBoostAndMinScore(
      Options options, float outer, BiFunction<Options, Float, Node> parse) {
    options.get("min_score"); // Read now, so that it is not taken for a function.
    float boost = ParseContext.boost(options, outer);
    // As in Lucene, a boost of 0 changes no match, and makes every score 0 whatever the functions.
    Node query = context.withMinScore(options, given -> parse.apply(given, boost == 0 ? 1 : boost));
    return boost == 0 ? Nodes.unscored(query) : query;
  }

  /** Unlike a {@code function_score}'s, its boost applies to the result and not to the query. */
  private Node scripted(Options options, float boost) {
    Node query = queries.parse(options.require("query"), 1);
    var part = new Rescoring.Part(Node.ALL, Scripts.formula(context, options), boost);
    var rescoring =
        new Rescoring(
            List.of(part), Rescoring.ScoreMode.FIRST, Rescoring.BoostMode.REPLACE, Float.MAX_VALUE);
    return query instanceof Node.None
        ? query
        : new Node.FunctionScore(query, Scripts.factored(rescoring));
  }

  private Node rescored(Options options, float boost) {
    JsonNode inner = options.get("query");
    Node query = inner == null ? Nodes.constant(Node.ALL, boost) : queries.parse(inner, boost);
    var scoreMode = options.choice("score_mode", Rescoring.ScoreMode.MULTIPLY);
    var boostMode = options.choice("boost_mode", Rescoring.BoostMode.MULTIPLY);
    float maxBoost = nonNegative(options, "max_boost", Float.MAX_VALUE);
    List<Rescoring.Part> parts = new ArrayList<>();
    for (JsonNode json : options.list("functions")) {
      Options function = ParseContext.options(json, "functions");
      JsonNode filter = function.get("filter");
      parts.add(part(function, filter == null ? Node.ALL : scoring(filter)));
      function.finish();
    }
    if (parts.isEmpty() && !options.remaining().isEmpty()) {
      parts.add(part(options, Node.ALL));
    }
    if (parts.isEmpty() || query instanceof Node.None) {
      return query;
    }
    // OpenSearch applies a lone, unfiltered function as it is, whatever the mode.
    boolean lone = parts.size() == 1 && parts.getFirst().filter() instanceof Node.All;
    var mode = lone ? Rescoring.ScoreMode.FIRST : scoreMode;
    return new Node.FunctionScore(
        query, Scripts.factored(new Rescoring(parts, mode, boostMode, maxBoost)));
  }

  /** A filter that picks the listings whose scores change. */
  private Node scoring(JsonNode filter) {
    return context.clock().forScores(() -> queries.filter(filter));
  }

  Node boosting(Options options, float outer) {
    Node positive = queries.parse(options.require("positive"), ParseContext.boost(options, outer));
    options.require("negative_boost");
    return times(
        positive,
        new Rescoring.Part(
            scoring(options.require("negative")),
            new Formula.One(),
            nonNegative(options, "negative_boost", 0)));
  }

  Node rankFeature(Options options, float outer) {
    context.countClause();
    String path = options.text("field");
    float boost = ParseContext.boost(options, outer);
    String name =
        Stream.of("log", "sigmoid", "linear").filter(options::has).findFirst().orElse("saturation");
    Options function = options.object(name);
    Formula formula =
        switch (name) {
          case "log" -> new Formula.Feature(path, atLeast(1, function, "scaling_factor"), 0);
          case "linear" -> new Formula.FieldValue(path, true, 1, Rescoring.Modifier.NONE, 0);
          default ->
              new Formula.Feature(
                  path,
                  atLeast(Float.MIN_NORMAL, function, "pivot"),
                  name.equals("sigmoid") ? atLeast(Float.MIN_NORMAL, function, "exponent") : 1);
        };
    function.finish();
    Mapped.Leaf field = context.searchable(path);
    if (field != null && !(field.type() instanceof FieldType.Feature)) {
      throw options.error("only works on [rank_feature] fields, not on [" + path + "]");
    } else if (field != null
        && name.equals("log")
        && field.type().equals(new FieldType.Feature(false))) {
      throw options.error("cannot use [log] on [" + path + "], which has a negative score impact");
    }
    return field == null
        ? Node.NONE
        : times(
            Nodes.constant(new Node.Exists(path), boost), new Rescoring.Part(Node.ALL, formula, 1));
  }

  private static float atLeast(float least, Options options, String key) {
    options.require(key);
    float number = nonNegative(options, key, 0);
    if (number < least) {
      throw options.error("[" + key + "] must be at least " + least);
    }
    return number;
  }

  private static Node times(Node query, Rescoring.Part factor) {
    return new Node.FunctionScore(
        query,
        new Rescoring(
            List.of(factor),
            Rescoring.ScoreMode.FIRST,
            Rescoring.BoostMode.MULTIPLY,
            Float.MAX_VALUE));
  }

  /** With {@code _seq_no} too it goes by the id, so an edit does not move a listing. */
  private Formula random(Options options) {
    SearchClock clock = context.clock();
    String seed =
        Objects.requireNonNullElseGet(
            options.optionalText("seed"), () -> Long.toString(clock.seed()));
    String path = options.text("field", LuceneLayout.ID);
    options.finish();
    boolean byId = path.equals(LuceneLayout.ID) || path.equals("_seq_no");
    if (!byId
        && !(context.sortable(path) instanceof FieldType.Numeric
            || context.sortable(path) instanceof FieldType.Date)) {
      throw options.error(
          "needs [_id], [_seq_no], or a number or date field, but [" + path + "] is none");
    }
    return new Formula.Random(Hashes.of(Surrogates.mended(seed)), byId ? null : path);
  }

  private Rescoring.Part part(Options options, Node filter) {
    context.countClause();
    float weight = nonNegative(options, "weight", 1);
    if (options.has("field_value_factor")) {
      return new Rescoring.Part(filter, fieldValue(options.object("field_value_factor")), weight);
    } else if (options.has("script_score")) {
      Options function = options.object("script_score");
      Formula formula = Scripts.formula(context, function);
      function.finish();
      return new Rescoring.Part(filter, formula, weight);
    } else if (options.has("random_score")) {
      return new Rescoring.Part(filter, random(options.object("random_score")), weight);
    }
    for (Rescoring.Shape shape : Rescoring.Shape.values()) {
      String key = shape.name().toLowerCase(Locale.ROOT);
      if (options.has(key)) {
        return new Rescoring.Part(filter, decay(shape, options.object(key)), weight);
      }
    }
    return new Rescoring.Part(filter, new Formula.One(), weight);
  }

  private Formula fieldValue(Options options) {
    String path = options.text("field");
    FieldType type = context.sortable(path);
    if (type == null
        ? !options.has("missing")
        : !(type instanceof FieldType.Numeric || type instanceof FieldType.Date)) {
      throw options.error("needs a number or date field, but [" + path + "] is none");
    }
    var formula =
        new Formula.FieldValue(
            context.luceneName(path),
            type instanceof FieldType.Numeric numeric && numeric.kind().floating(),
            (float) options.number("factor", 1),
            options.choice("modifier", Rescoring.Modifier.NONE),
            options.number("missing", Double.NaN));
    options.finish();
    return formula;
  }

  private Formula decay(Rescoring.Shape shape, Options outer) {
    outer.allowOnly("multi_value_mode", "min");
    String path = outer.soleRemaining("field");
    Options options = outer.object(path);
    Formula formula =
        switch (context.sortable(path)) {
          case FieldType.Date type -> {
            long origin =
                context
                    .clock()
                    .forScores(
                        () ->
                            context
                                .dates(type.format())
                                .parse(options.text("origin", "now"), false));
            yield new Formula.NumberDecay(
                path, false, (double) origin, curve(shape, options, Units::millis));
          }
          case FieldType.Numeric type -> {
            double origin = NumberKind.decimal(options.require("origin")).doubleValue();
            yield new Formula.NumberDecay(
                path, type.kind().floating(), origin, curve(shape, options, Double::parseDouble));
          }
          case FieldType.Geo _ -> {
            GeoPoint origin = GeoPoint.parse(options.require("origin"));
            yield new Formula.DistanceDecay(
                path, origin.latitude(), origin.longitude(), curve(shape, options, Units::meters));
          }
          case null, default ->
              throw outer.error(
                  "needs a number, date or geo_point field, but [" + path + "] is none");
        };
    options.finish();
    return formula;
  }

  private static Rescoring.Curve curve(
      Rescoring.Shape shape, Options options, Function<String, Double> amount) {
    double offset = amount.apply(options.text("offset", "0"));
    double scale = amount.apply(options.text("scale"));
    double decay = options.number("decay", 0.5);
    if (!(scale > 0 && offset >= 0 && Double.isFinite(scale + offset) && decay > 0 && decay < 1)) {
      throw options.error(
          "needs a positive [scale], no negative [offset], and a [decay] between 0 and 1");
    }
    return new Rescoring.Curve(shape, offset, scale, decay);
  }

  private static float nonNegative(Options options, String key, float fallback) {
    float number = (float) options.number(key, fallback);
    if (number < 0 || Float.isInfinite(number)) {
      throw options.error("[" + key + "] must be from 0 to " + Float.MAX_VALUE);
    }
    return Math.abs(number);
  }
}
