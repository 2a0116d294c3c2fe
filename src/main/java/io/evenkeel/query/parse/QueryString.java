package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The {@code query_string} query. Lucene parses it, and this spells it in the query language. */
final class QueryString extends org.apache.lucene.queryparser.classic.QueryParser {
  /** Stands for the default fields, since the syntax cannot name an empty one. */
  private static final String DEFAULT = "";

  /** The distance that stands for a bare {@code ~}. */
  private static final float AUTO = 100;

  private static final Pattern COMPARISON = Pattern.compile("([<>])(=?)(.+)");

  private final ParseContext context;
  private final List<String> defaults;

  /** Null if {@code fields} names the defaults. */
  private final @Nullable String defaultField;

  private final boolean lenient;

  private QueryString(ParseContext context, Options options) {
    super(DEFAULT, context.schema().analyzers().analyzer("standard"));
    this.context = context;
    List<String> fields = options.texts("fields");
    defaultField = fields.isEmpty() ? options.text("default_field", "*") : null;
    defaults = defaultField == null ? fields : List.of(defaultField);
    lenient = options.flag("lenient", defaults.contains("*"));
    setDefaultOperator(options.choice("default_operator", Operator.OR));
    options.allowOnly("analyze_wildcard", "false");
  }

  /** The same query as JSON. */
  static JsonNode translate(ParseContext context, Options options) {
    String text = SimpleQueryString.text(options);
    var parser = new QueryString(context, options);
    try {
      return text.isBlank() ? query("match_none", object()) : json(parser.parse(text));
    } catch (ParseException e) {
      throw ParseContext.unfit(String.valueOf(e.getMessage()).lines().findFirst().orElse(text));
    }
  }

  private static JsonNode json(Query query) {
    return switch (query) {
      case BoostQuery boosted ->
          query(
              "bool",
              object().put("boost", boosted.getBoost()).set("must", json(boosted.getQuery())));
      case BooleanQuery bool when bool.clauses().isEmpty() -> query("match_none", object());
      case BooleanQuery bool -> {
        ObjectNode clauses = object();
        for (BooleanClause clause : bool) {
          clauses
              .withArrayProperty(clause.occur().name().toLowerCase(Locale.ROOT))
              .add(json(clause.query()));
        }
        yield query("bool", clauses);
      }
      default -> (JsonNode) ((Carrier) query).cargo();
    };
  }

  @Override
  protected @Nullable Query getFieldQuery(String field, String text, boolean quoted) {
    Matcher comparison = COMPARISON.matcher(text);
    if (field.equals("_exists_")) {
      return new Carrier(exists(text));
    }
    if (!quoted && !field.equals(DEFAULT) && comparison.matches()) {
      String bound =
          (comparison.group(1).equals("<") ? "lt" : "gt")
              + (comparison.group(2).isEmpty() ? "" : "e");
      return range(field, object().put(bound, comparison.group(3)));
    }
    return quoted
        ? getFieldQuery(field, text, 0)
        : match(field, text, object().put("operator", getDefaultOperator().name()));
  }

  @Override
  protected @Nullable Query getFieldQuery(String field, String text, int slop) {
    return match(field, text, object().put("type", "phrase").put("slop", slop));
  }

  @Override
  protected Query getRangeQuery(
      String field, String from, String to, boolean withFrom, boolean withTo) {
    return range(field, object().put(withFrom ? "gte" : "gt", from).put(withTo ? "lte" : "lt", to));
  }

  @Override
  protected Query getPrefixQuery(String field, String text) {
    return pattern("prefix", field, text, object());
  }

  @Override
  protected Query getWildcardQuery(String field, String text) {
    if (!text.equals("*")) {
      return pattern("wildcard", field, text, object());
    }
    String one = field.equals(DEFAULT) ? defaultField : field;
    if (one != null) {
      return new Carrier(one.equals("*") ? query("match_all", object()) : exists(one));
    }
    ObjectNode best = object();
    ArrayNode choices = best.putArray("queries");
    FieldList.of(context, defaults)
        .boosts()
        .forEach(
            (leaf, boost) ->
                choices.add(
                    query("exists", object().put("field", leaf.path()).put("boost", boost))));
    return new Carrier(query("dis_max", best));
  }

  private static JsonNode exists(String field) {
    return query("exists", object().put("field", field));
  }

  @Override
  protected float getFuzzyDistance(org.apache.lucene.queryparser.classic.Token tilde, String text) {
    return tilde.image.length() == 1 ? AUTO : super.getFuzzyDistance(tilde, text);
  }

  @Override
  protected Query getFuzzyQuery(String field, String text, float edits) {
    return pattern(
        "fuzzy",
        field,
        text,
        object().put("fuzziness", edits >= AUTO ? "auto" : String.valueOf(edits)));
  }

  @Override
  protected Query getRegexpQuery(String field, String text) throws ParseException {
    throw new ParseException("regular expressions are not supported");
  }

  /** Null for a text of only stop words, which Lucene then leaves out. */
  private @Nullable Query match(String field, String text, ObjectNode options) {
    Set<Mapped.Leaf> leaves = FieldList.of(context, fields(field)).boosts().keySet();
    if (!leaves.isEmpty() && leaves.stream().noneMatch(leaf -> hasTerms(leaf, text))) {
      return null;
    }
    fields(field).forEach(options.putArray("fields")::add);
    return new Carrier(query("multi_match", options.put("query", text).put("lenient", lenient)));
  }

  private static boolean hasTerms(Mapped.Leaf field, String text) {
    if (!(field.type() instanceof FieldType.Text type)) {
      return true;
    }
    try (TokenStream words = type.searchAnalyzer().tokenStream("", Surrogates.mended(text))) {
      words.reset();
      boolean any = false;
      while (words.incrementToken()) {
        any = true;
      }
      words.end();
      return any;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Query range(String field, ObjectNode bounds) {
    if (field.equals(DEFAULT)) {
      throw new IllegalArgumentException("a range needs a field, as in salary:[1 TO 2]");
    }
    Mapped.Leaf leaf = context.schema().field(field);
    if (leaf != null) {
      bounds
          .properties()
          .forEach(
              bound -> {
                if (bound.getValue().isTextual()) {
                  bound.setValue(TextNode.valueOf(normalized(leaf, bound.getValue().asText())));
                }
              });
    }
    return new Carrier(query("range", object().set(field, bounds)));
  }

  /** A pattern or bound in the case and spelling of a text field's terms. */
  private static String normalized(Mapped.Leaf field, String text) {
    return field.type() instanceof FieldType.Text words
        ? words.searchAnalyzer().normalize(field.path(), Surrogates.mended(text)).utf8ToString()
        : text;
  }

  /** The best of a pattern's matches in the text and keyword fields. */
  private Query pattern(String type, String field, String text, ObjectNode options) {
    ObjectNode best = object();
    ArrayNode choices = best.putArray("queries");
    FieldList.of(context, fields(field))
        .boosts()
        .forEach(
            (leaf, boost) -> {
              String value = normalized(leaf, text);
              if (!lenient
                  || leaf.type() instanceof FieldType.Text
                  || leaf.type() instanceof FieldType.Keyword) {
                context.countClause();
                choices.add(
                    query(
                        type,
                        object()
                            .set(
                                leaf.path(),
                                options.deepCopy().put("value", value).put("boost", boost))));
              }
            });
    return new Carrier(query("dis_max", best));
  }

  private List<String> fields(String field) {
    return field.equals(DEFAULT) ? defaults : List.of(field);
  }

  private static JsonNode query(String type, JsonNode options) {
    return object().set(type, options);
  }

  private static ObjectNode object() {
    return StrictJson.newObject();
  }
}
