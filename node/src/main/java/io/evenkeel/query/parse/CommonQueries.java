package io.evenkeel.query.parse;

import io.evenkeel.query.parse.PlainJson.Unusual;
import io.evenkeel.query.parse.RangeQueries.Bound;
import io.evenkeel.query.plan.Node;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.value.GeoPoint;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;

/**
 * Gives what {@link QueryParser} does, straight from the bytes of the commonest clauses and without
 * a tree of JSON. It knows only how those are spelled: the same code gives them their meaning, and
 * that parser reads any other clause and words every error. See journal/router-cpu-from-bytes.md.
 */
public final class CommonQueries {
  /** What is left of a clause's options, once those that are read here have been taken. */
  private static final Options NO_OTHERS = ParseContext.options(StrictJson.newObject(), "query");

  private final ParseContext context;
  private final byte[] body;
  private final PlainJson json;
  private final ValueQueries values;

  private CommonQueries(ParseContext context, byte[] body, int from, int to) {
    this.context = context;
    this.body = body;
    json = new PlainJson(body, from, to);
    values = new ValueQueries(context);
  }

  /**
   * The query that fills those bytes. Null if it is not common, has an error, or has scores that
   * may rest on the time. The context is then of no further use.
   */
  public static @Nullable Node read(ParseContext context, byte[] body, int from, int to) {
    var queries = new CommonQueries(context, body, from, to);
    try {
      Node query = queries.common(1);
      return queries.json.position() == to ? query : null;
    } catch (Unusual
        | ApiException
        | IllegalArgumentException
        | DateTimeException
        | IndexSearcher.TooManyClauses _) {
      return null;
    }
  }

  private @Nullable Node common(int depth) {
    ParseContext.checkDepth(depth);
    Node node =
        switch (json.firstKey()) {
          case "bool" -> bool(depth);
          case "multi_match" -> multiMatch();
          case "match" -> match(Match.Kind.WORDS);
          case "match_phrase" -> match(Match.Kind.PHRASE);
          case "term" -> term();
          case "terms" -> filter(terms());
          case "range" -> filter(range());
          case "geo_distance" -> filter(distance());
          default -> null;
        };
    if (node != null) {
      json.expect('}');
    }
    return node;
  }

  /** A second reading may count towards a limit twice, which at worst gives up the whole query. */
  private Node clause(int depth) {
    int from = json.position();
    Node node;
    try {
      node = common(depth);
    } catch (Unusual _) {
      node = null;
    }
    if (node == null) {
      json.seek(from);
      json.skipObject();
      node =
          new QueryParser(context, depth - 1)
              .parse(StrictJson.object(body, from, json.position(), "parsing_exception"), 1);
      require(!context.clock().isRead());
    }
    return node;
  }

  private Node bool(int depth) {
    List<Node> must = null;
    List<Node> should = null;
    List<Node> filter = null;
    List<Node> mustNot = null;
    String minimum = null;
    for (String key = json.firstKey(); key != null; key = json.nextKey()) {
      switch (key) {
        case "must" -> must = once(must, clauses(depth + 1));
        case "filter" -> filter = once(filter, clauses(depth + 1));
        case "must_not" -> mustNot = once(mustNot, clauses(depth + 1));
        case "should" -> {
          should = once(should, clauses(depth + 1));
          require(!context.clock().isRead());
        }
        case "minimum_should_match" -> minimum = once(minimum, json.scalar());
        default -> throw new Unusual();
      }
    }
    int least = MinimumShouldMatch.of(minimum, orNone(should).size());
    return QueryParser.bool(
        context, orNone(must), orNone(should), orNone(filter), orNone(mustNot), least, 1);
  }

  private List<Node> clauses(int depth) {
    if (json.peek() != '[') {
      return List.of(clause(depth));
    }
    List<Node> clauses = new ArrayList<>(4);
    for (boolean more = json.firstElement(); more; more = json.nextElement()) {
      clauses.add(clause(depth));
    }
    return clauses;
  }

  private Node multiMatch() {
    String text = null;
    Match.Operator operator = null;
    MultiMatch.Type type = null;
    List<String> fields = null;
    for (String key = json.firstKey(); key != null; key = json.nextKey()) {
      switch (key) {
        case "query" -> text = once(text, json.scalar());
        case "operator" -> operator = once(operator, operator());
        case "type" -> type = once(type, type());
        case "fields" -> fields = once(fields, names());
        default -> throw new Unusual();
      }
    }
    type = type == null ? MultiMatch.Type.BEST_FIELDS : type;
    FieldList list = FieldList.of(context, orNone(fields), false);
    Match match = match(type.kind, text, operator, list.everyField());
    return MultiMatch.of(context, type, match, list, NO_OTHERS, 1);
  }

  private Node match(Match.Kind kind) {
    String path = json.firstKey();
    String text = null;
    Match.Operator operator = null;
    if (json.peek() != '{') {
      text = json.scalar();
    } else {
      for (String key = json.firstKey(); key != null; key = json.nextKey()) {
        if (key.equals("query")) {
          text = once(text, json.scalar());
        } else {
          require(key.equals("operator") && kind == Match.Kind.WORDS);
          operator = once(operator, operator());
        }
      }
    }
    json.expect('}');
    return match(kind, text, operator, false).on(path, 1);
  }

  private Match match(
      Match.Kind kind, @Nullable String text, Match.@Nullable Operator operator, boolean lenient) {
    Match.Operator chosen = operator == null ? Match.Operator.OR : operator;
    return new Match(
        context, kind, Match.limited(given(text), NO_OTHERS), chosen, NO_OTHERS, lenient);
  }

  private Match.Operator operator() {
    return switch (json.name()) {
      case "and", "AND" -> Match.Operator.AND;
      case "or", "OR" -> Match.Operator.OR;
      default -> throw new Unusual();
    };
  }

  private MultiMatch.Type type() {
    return switch (json.name()) {
      case "best_fields" -> MultiMatch.Type.BEST_FIELDS;
      case "most_fields" -> MultiMatch.Type.MOST_FIELDS;
      case "cross_fields" -> MultiMatch.Type.CROSS_FIELDS;
      case "phrase" -> MultiMatch.Type.PHRASE;
      default -> throw new Unusual();
    };
  }

  private List<String> names() {
    List<String> names = new ArrayList<>(4);
    for (boolean more = json.firstElement(); more; more = json.nextElement()) {
      names.add(json.name());
    }
    return names;
  }

  private Node term() {
    String path = json.firstKey();
    boolean whole = json.peek() == '{';
    require(!whole || json.firstKey().equals("value"));
    String value = json.scalar();
    require(!whole || json.takes('}'));
    json.expect('}');
    context.countClause();
    return values.term(path, value, false, 1);
  }

  private Node terms() {
    String path = json.firstKey();
    require(!path.equals("boost") && !path.equals("_name"));
    List<String> texts = new ArrayList<>(4);
    for (boolean more = json.firstElement(); more; more = json.nextElement()) {
      texts.add(json.scalar());
    }
    json.expect('}');
    return values.terms(path, texts, NO_OTHERS);
  }

  private Node range() {
    String path = json.firstKey();
    Bound lower = null;
    Bound upper = null;
    for (String key = json.firstKey(); key != null; key = json.nextKey()) {
      switch (key) {
        case "gt", "gte" -> lower = once(lower, new Bound(json.scalar(), key.equals("gte")));
        case "lt", "lte" -> upper = once(upper, new Bound(json.scalar(), key.equals("lte")));
        default -> throw new Unusual();
      }
    }
    json.expect('}');
    return RangeQueries.between(
        context,
        path,
        lower == null ? Bound.NONE : lower,
        upper == null ? Bound.NONE : upper,
        NO_OTHERS);
  }

  private Node distance() {
    String radius = null;
    String path = null;
    GeoPoint centre = null;
    for (String key = json.firstKey(); key != null; key = json.nextKey()) {
      switch (key) {
        case "distance" -> radius = once(radius, json.scalar());
        case "boost", "_name", "distance_type", "validation_method", "ignore_unmapped" ->
            throw new Unusual();
        default -> {
          path = key;
          centre = once(centre, point());
        }
      }
    }
    double meters = GeoQueries.radius(given(radius), NO_OTHERS);
    return GeoQueries.within(context, given(path), given(centre), meters, false);
  }

  private GeoPoint point() {
    require(json.firstKey().equals("lat"));
    double latitude = degrees();
    require("lon".equals(json.nextKey()));
    double longitude = degrees();
    json.expect('}');
    return new GeoPoint(latitude, longitude);
  }

  private double degrees() {
    return Double.parseDouble(json.number()) + 0.0; // JSON's decimals have no negative zero.
  }

  private Node filter(Node matching) {
    context.countClause();
    return values.scored(matching, 1);
  }

  private static <T> T once(@Nullable T before, T value) {
    require(before == null);
    return value;
  }

  private static <T> T given(@Nullable T value) {
    if (value == null) {
      throw new Unusual();
    }
    return value;
  }

  private static <T> List<T> orNone(@Nullable List<T> list) {
    return list == null ? List.of() : list;
  }

  private static void require(boolean common) {
    if (!common) {
      throw new Unusual();
    }
  }
}
