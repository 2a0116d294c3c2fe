package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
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

  /** The options that are taken only with their defaults, which client libraries spell out. */
  private static final Map<String, String> FIXED_OPTIONS =
      Map.ofEntries(
          Map.entry("type", "best_fields"),
          Map.entry("allow_leading_wildcard", "true"),
          Map.entry("auto_generate_synonyms_phrase_query", "true"),
          Map.entry("enable_position_increments", "true"),
          Map.entry("escape", "false"),
          Map.entry("fuzziness", "auto"),
          Map.entry("max_determinized_states", "10000"),
          Map.entry("phrase_slop", "0"));

  private final ParseContext context;
  private final List<String> defaults;

  /** Null if {@code fields} names the defaults. */
  private final @Nullable String defaultField;

  private final boolean lenient;
  private final boolean saysLenient;
  private final boolean analyzeWildcard;
  private final String quoteSuffix;
  private final ObjectNode fuzzyOptions = object();

  private QueryString(ParseContext context, Options options) {
    super(DEFAULT, context.schema().analyzers().analyzer("standard"));
    this.context = context;
    List<String> fields = options.texts("fields");
    defaultField = fields.isEmpty() ? options.text("default_field", "*") : null;
    defaults = defaultField == null ? fields : List.of(defaultField);
    lenient = options.flag("lenient", defaults.contains("*"));
    saysLenient = options.flag("lenient", false);
    setDefaultOperator(options.choice("default_operator", Operator.OR));
    analyzeWildcard = options.flag("analyze_wildcard", false);
    quoteSuffix = options.text("quote_field_suffix", "");
    for (String key : List.of("max_expansions", "prefix_length", "transpositions")) {
      fuzzyOptions.set(key, options.get("fuzzy_" + key));
    }
    FIXED_OPTIONS.forEach(options::allowOnly);
  }

  /** The same query as JSON. */
  static JsonNode translate(ParseContext context, Options options) {
    String text = SimpleQueryString.text(options);
    var parser = new QueryString(context, options);
    int clausesBefore = context.clauses();
    try {
      return text.isBlank() ? query("match_none", object()) : json(parser.parse(text));
    } catch (ParseException e) {
      throw ParseContext.unfit(String.valueOf(e.getMessage()).lines().findFirst().orElse(text));
    } finally {
      context.rewindClauses(clausesBefore); // They are counted again when the JSON is parsed.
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
    // As in OpenSearch, a bare comparison is only text to the defaults that [fields] names.
    boolean hasField = !field.equals(DEFAULT) || defaultField != null;
    if (!quoted && hasField && comparison.matches()) {
      String bound =
          (comparison.group(1).equals("<") ? "lt" : "gt")
              + (comparison.group(2).isEmpty() ? "" : "e");
      return range(field, object().put(bound, comparison.group(3)));
    }
    return quoted
        ? getFieldQuery(field, text, 0)
        : match(fields(field), text, object().put("operator", getDefaultOperator().name()));
  }

  @Override
  protected @Nullable Query getFieldQuery(String field, String text, int slop) {
    return match(quotedFields(field), text, object().put("type", "phrase").put("slop", slop));
  }

  @Override
  protected Query getRangeQuery(
      String field, String from, String to, boolean withFrom, boolean withTo) {
    return range(field, object().put(withFrom ? "gte" : "gt", from).put(withTo ? "lte" : "lt", to));
  }

  @Override
  protected @Nullable Query getPrefixQuery(String field, String text) {
    if (!analyzeWildcard) {
      return pattern("prefix", field, text, object());
    } else if (hasOnlyStopWords(fields(field), text)) {
      return null;
    }
    ObjectNode options =
        object()
            .put("query", text + "*")
            .put("flags", "PREFIX")
            .put("analyze_wildcard", true)
            .put("default_operator", getDefaultOperator().name());
    return best(
        field,
        (leaf, boost) ->
            leaf.type() instanceof FieldType.Text
                ? query(
                    "simple_query_string",
                    options.deepCopy().put("fields", leaf.path()).put("boost", boost))
                : pattern("prefix", leaf, text, object().put("boost", boost)));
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
    return best(
        field,
        (leaf, boost) -> query("exists", object().put("field", leaf.path()).put("boost", boost)));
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
        fuzzyOptions.deepCopy().put("fuzziness", edits >= AUTO ? "auto" : String.valueOf(edits)));
  }

  @Override
  protected Query getRegexpQuery(String field, String text) throws ParseException {
    throw new ParseException("regular expressions are not supported");
  }

  /** Null for a text of only stop words, which Lucene then leaves out. */
  private @Nullable Query match(List<String> fields, String text, ObjectNode options) {
    if (hasOnlyStopWords(fields, text)) {
      return null;
    }
    fields.forEach(options.putArray("fields")::add);
    return new Carrier(query("multi_match", options.put("query", text).put("lenient", lenient)));
  }

  private boolean hasOnlyStopWords(List<String> fields, String text) {
    Set<Mapped.Leaf> leaves = FieldList.of(context, fields, saysLenient).boosts().keySet();
    return !leaves.isEmpty() && leaves.stream().noneMatch(leaf -> hasTerms(leaf, text));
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
    return best(
        field,
        (leaf, boost) -> {
          ObjectNode own = object().put("boost", boost);
          bounds.forEachEntry(
              (side, bound) ->
                  own.put(side, bound.isNull() ? null : normalized(leaf, bound.asText())));
          return lenient && !fits(leaf, own)
              ? null
              : query("range", object().set(leaf.path(), own));
        });
  }

  /** Whether the bounds are values of the field's type. */
  private boolean fits(Mapped.Leaf field, ObjectNode bounds) {
    if (holdsStrings(field)) {
      return true;
    }
    try {
      var _ = RangeQueries.parse(context, field.path(), ParseContext.options(bounds, "range"));
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static boolean holdsStrings(Mapped.Leaf field) {
    return field.type() instanceof FieldType.Text || field.type() instanceof FieldType.Keyword;
  }

  /** A pattern or bound in the case and spelling of a text field's terms. */
  private static String normalized(Mapped.Leaf field, String text) {
    return field.type() instanceof FieldType.Text words
        ? words.searchAnalyzer().normalize(field.path(), Surrogates.mended(text)).utf8ToString()
        : text;
  }

  /** The best of a pattern's matches in the text and keyword fields. */
  private Query pattern(String type, String field, String text, ObjectNode options) {
    return best(
        field, (leaf, boost) -> pattern(type, leaf, text, options.deepCopy().put("boost", boost)));
  }

  private @Nullable JsonNode pattern(
      String type, Mapped.Leaf field, String text, ObjectNode options) {
    if (lenient && !holdsStrings(field)) {
      return null;
    }
    Set<String> values =
        type.equals("wildcard")
            ? Wildcards.normalized(text, part -> normalized(field, part))
            : Set.of(normalized(field, text));
    return best(
        values.stream()
            .<JsonNode>map(
                value ->
                    query(type, object().set(field.path(), options.deepCopy().put("value", value))))
            .toList());
  }

  /** The best match among the fields that a name stands for. A null leaves a field out. */
  private Query best(String field, BiFunction<Mapped.Leaf, Float, @Nullable JsonNode> inField) {
    List<JsonNode> choices = new ArrayList<>();
    FieldList.of(context, fields(field), saysLenient)
        .boosts()
        .forEach(
            (leaf, boost) -> {
              JsonNode choice = inField.apply(leaf, boost);
              if (choice != null) {
                context.countClause();
                choices.add(choice);
              }
            });
    return new Carrier(best(choices));
  }

  private static JsonNode best(List<JsonNode> choices) {
    if (choices.isEmpty()) {
      return query("match_none", object());
    }
    ObjectNode best = object();
    best.putArray("queries").addAll(choices);
    return choices.size() == 1 ? choices.getFirst() : query("dis_max", best);
  }

  private List<String> fields(String field) {
    return field.equals(DEFAULT) ? defaults : List.of(field);
  }

  private List<String> quotedFields(String field) {
    List<String> suffixed = new ArrayList<>();
    if (!quoteSuffix.isEmpty()) {
      FieldList.of(context, fields(field), saysLenient)
          .withSuffix(context, quoteSuffix)
          .boosts()
          .forEach((leaf, boost) -> suffixed.add(leaf.path() + "^" + boost));
    }
    return suffixed.isEmpty() ? fields(field) : suffixed;
  }

  private static JsonNode query(String type, JsonNode options) {
    return object().set(type, options);
  }

  private static ObjectNode object() {
    return StrictJson.newObject();
  }
}
