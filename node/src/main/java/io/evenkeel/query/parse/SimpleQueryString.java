package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.analysis.JobsAnalyzer;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * The {@code simple_query_string} query: Lucene parses the operators, and this builds the leaves.
 */
final class SimpleQueryString extends SimpleQueryParser {
  private static final Map<String, Integer> FLAGS =
      Map.ofEntries(
          Map.entry("ALL", -1),
          Map.entry("NONE", 0),
          Map.entry("AND", AND_OPERATOR),
          Map.entry("OR", OR_OPERATOR),
          Map.entry("NOT", NOT_OPERATOR),
          Map.entry("PREFIX", PREFIX_OPERATOR),
          Map.entry("PHRASE", PHRASE_OPERATOR),
          Map.entry("PRECEDENCE", PRECEDENCE_OPERATORS),
          Map.entry("ESCAPE", ESCAPE_OPERATOR),
          Map.entry("WHITESPACE", WHITESPACE_OPERATOR),
          Map.entry("FUZZY", FUZZY_OPERATOR),
          Map.entry("NEAR", NEAR_OPERATOR),
          Map.entry("SLOP", NEAR_OPERATOR));
  private static final int MAX_BRACKETS = 100;

  /** Hides the ++ of a name from the parser. Unicode reserves this code for a program's own use. */
  private static final String HIDDEN_PLUSES = Character.toString(0xFDD0);

  private final ParseContext context;
  private final FieldList fields;
  private final FieldList quotedFields;
  private final float boost;
  private final boolean analyzeWildcard;

  /** The options that every word's match shares. */
  private final ObjectNode shared = StrictJson.newObject();

  private SimpleQueryString(ParseContext context, Options options, float outer) {
    super(context.schema().analyzers().analyzer("standard"), Map.of(), flags(options));
    this.context = context;
    fields = FieldList.of(context, options);
    quotedFields = fields.withSuffix(context, options.text("quote_field_suffix", ""));
    boost = ParseContext.boost(options, outer);
    Match.Operator operator = options.choice("default_operator", Match.Operator.OR);
    setDefaultOperator(operator.occur());
    shared.put("operator", operator.name());
    shared.put("analyzer", options.optionalText("analyzer"));
    shared.put("lenient", options.flag("lenient", fields.everyField()));
    shared.put("prefix_length", options.integer("fuzzy_prefix_length", 0, 0, Integer.MAX_VALUE));
    for (String key : List.of("fuzzy_transpositions", "auto_generate_synonyms_phrase_query")) {
      shared.put(key, options.flag(key, true));
    }
    shared.set("max_expansions", options.get("fuzzy_max_expansions"));
    analyzeWildcard = options.flag("analyze_wildcard", false);
  }

  /** The query's text. Its brackets are limited, because Lucene's parsers recurse at each. */
  static String text(Options options) {
    String text = Match.text(options);
    if (text.chars().filter(c -> c == '(').count() > MAX_BRACKETS) {
      throw options.error("is limited to " + MAX_BRACKETS + " brackets");
    }
    return text;
  }

  static Node parse(ParseContext context, Options options, float outer) {
    String text = text(options);
    var parser = new SimpleQueryString(context, options, outer);
    String minimumShould = options.optionalText("minimum_should_match");
    String hidden = parser.withNamesHidden(text);
    int clausesBefore = context.clauses();
    Query parsed = parser.parse(hidden);
    if (minimumShould != null && parsed instanceof Carrier && parser.fields.isOneUnboosted()) {
      // The parser found one part, so the minimum is of the words that the analyzer makes of it.
      context.rewindClauses(clausesBefore);
      parser.shared.put("minimum_should_match", minimumShould);
      parsed = parser.parse(hidden);
    }
    return parser.convert(parsed, minimumShould, 0);
  }

  /** Where the {@code jobs} analyzer reads the query, the signs of C++ are not operators. */
  private String withNamesHidden(String text) {
    Match match = match(Match.Kind.WORDS, options(text));
    return fields.boosts().keySet().stream()
            .map(match::analyzerOf)
            .anyMatch(JobsAnalyzer::readsQueries)
        ? JobsAnalyzer.PLUSES_IN_A_NAME.matcher(text).replaceAll(HIDDEN_PLUSES)
        : text;
  }

  /** The options of a match for a part of the query. */
  private ObjectNode options(String text) {
    return shared.deepCopy().put("query", text.replace(HIDDEN_PLUSES, "++"));
  }

  private static int flags(Options options) {
    String text = options.text("flags", "ALL");
    if (text.matches("-?\\d{1,9}")) {
      return Integer.parseInt(text);
    }
    int flags = 0;
    for (String name : text.toUpperCase(Locale.ROOT).split("\\|", -1)) {
      Integer flag = FLAGS.get(name.trim());
      if (flag == null) {
        throw options.unsupported("flags", name);
      }
      flags |= flag;
    }
    return flags;
  }

  private Node convert(Query query, @Nullable String minimumShould, int depth) {
    ParseContext.checkDepth(depth);
    return switch (query) {
      case Carrier carrier -> (Node) carrier.cargo();
      case BooleanQuery bool ->
          TextLeaves.bool(bool, minimumShould, (clause, _) -> convert(clause, null, depth + 1));
      case MatchAllDocsQuery _ -> Nodes.constant(Node.ALL, boost);
      default -> Node.NONE;
    };
  }

  @Override
  protected @Nullable Query newDefaultQuery(String text) {
    Match match = match(Match.Kind.WORDS, options(text));
    return overFields(fields, match::in, 1);
  }

  @Override
  protected @Nullable Query newPhraseQuery(String text, int slop) {
    Match match = match(Match.Kind.PHRASE, options(text).put("slop", slop));
    return overFields(quotedFields, match::in, 0);
  }

  @Override
  protected @Nullable Query newFuzzyQuery(String text, int edits) {
    return unanalyzed(Match.Kind.WORDS, options(text).put("fuzziness", edits));
  }

  @Override
  protected @Nullable Query newPrefixQuery(String text) {
    if (analyzeWildcard) {
      // As in OpenSearch, a prefix that is a stop word matches nothing, and is not dropped.
      Query query =
          overFields(fields, match(Match.Kind.WORDS_PREFIX, options(text))::prefixesIn, 1);
      return query == null ? new Carrier(Node.NONE) : query;
    }
    return unanalyzed(Match.Kind.WORDS_PREFIX, options(text));
  }

  /** Looks for the text as one term, normalized for each field but neither split nor stemmed. */
  private @Nullable Query unanalyzed(Match.Kind kind, ObjectNode options) {
    String text = Surrogates.mended(options.path("query").asText());
    Match analyzed = match(kind, options);
    return overFields(
        fields,
        (field, fieldBoost) -> {
          Analyzer analyzer = analyzed.analyzerOf(field);
          if (analyzer == null) {
            return analyzed.in(field, fieldBoost);
          }
          String term = analyzer.normalize(field.path(), text).utf8ToString();
          return match(kind, options.put("analyzer", "keyword").put("query", term))
              .in(field, fieldBoost);
        },
        1);
  }

  private Match match(Match.Kind kind, ObjectNode options) {
    return new Match(context, kind, ParseContext.options(options, "simple_query_string"), false);
  }

  private @Nullable Query overFields(
      FieldList searched, BiFunction<Mapped.Leaf, Float, @Nullable Node> query, float tieBreaker) {
    List<Node> choices = new ArrayList<>();
    searched
        .boosts()
        .forEach(
            (field, own) -> {
              Node node = query.apply(field, ParseContext.boost(boost, own));
              if (node != null) {
                choices.add(node);
              }
            });
    // Lucene takes null for a stop word, and drops it together with its negation.
    return choices.isEmpty() && !fields.boosts().isEmpty()
        ? null
        : new Carrier(Nodes.disMax(choices, tieBreaker));
  }
}
