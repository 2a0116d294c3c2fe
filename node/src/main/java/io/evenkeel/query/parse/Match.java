package io.evenkeel.query.parse;

import static java.util.Objects.requireNonNull;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Node.Phrase.Word;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Tokens;
import io.evenkeel.schema.analysis.Shingled;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.Surrogates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.QueryBuilder;
import org.jspecify.annotations.Nullable;

/** Text to look for, and how: the {@code match} family on one field, and the core of the others. */
final class Match {
  /** How the words are used. A prefix kind lets the last word be unfinished. */
  enum Kind {
    WORDS,
    WORDS_PREFIX,
    /**
     * As {@code WORDS_PREFIX}, unless anything follows the last word, such as a space. As in
     * OpenSearch, that makes no difference to a text with a synonym of several words.
     */
    WORDS_SO_FAR,
    PHRASE,
    PHRASE_PREFIX
  }

  /** Whether one word is enough. */
  enum Operator {
    OR,
    AND;

    Occur occur() {
      return this == AND ? Occur.MUST : Occur.SHOULD;
    }
  }

  private enum ZeroTerms {
    NONE,
    ALL
  }

  /** The longest text in a query. */
  static final int MAX_LENGTH = 20_000;

  private final ParseContext context;
  private final Kind kind;

  /** The query as it was given, and as it is analysed. */
  private final String value;

  private final String text;
  private final @Nullable Analyzer analyzer;
  private final Operator operator;
  private final @Nullable String minimumShould;
  private final Fuzziness fuzziness;
  private final int slop;
  private final boolean lenient;
  private final boolean synonymPhrases;
  private final ZeroTerms zeroTerms;

  /** Fields usually share their analyzer, so the text is analysed once for all of them. */
  private @Nullable PlainWords lastWords;

  Match(ParseContext context, Kind kind, Options options, boolean lenientByDefault) {
    this(context, kind, text(options), Operator.OR, options, lenientByDefault);
  }

  Match(
      ParseContext context,
      Kind kind,
      String value,
      Operator operatorByDefault,
      Options options,
      boolean lenientByDefault) {
    this.context = context;
    this.kind = kind;
    this.value = value;
    text = Surrogates.mended(value);
    String analyzerName = options.optionalText("analyzer");
    analyzer =
        analyzerName == null ? null : context.schema().analyzers().searchAnalyzer(analyzerName);
    operator = options.choice("operator", operatorByDefault);
    minimumShould = options.optionalText("minimum_should_match");
    fuzziness = Fuzziness.parse(options, "0", "fuzzy_transpositions");
    slop = options.integer("slop", 0, 0, 10_000);
    lenient = options.flag("lenient", lenientByDefault);
    synonymPhrases = options.flag("auto_generate_synonyms_phrase_query", true);
    zeroTerms = options.choice("zero_terms_query", ZeroTerms.NONE);
    if (isPhrase() && !fuzziness.isOff()) {
      throw options.error("does not support [fuzziness] in a phrase");
    }
  }

  static Node parse(ParseContext context, Kind kind, String path, Options options, float outer) {
    var match = new Match(context, kind, options, false);
    for (String key :
        match.isPhrase() ? List.of("operator", "minimum_should_match") : List.of("slop")) {
      if (options.has(key)) {
        throw options.error("does not support [" + key + "]");
      }
    }
    return match.on(path, ParseContext.boost(options, outer));
  }

  Node on(String path, float boost) {
    Mapped.Leaf field = context.searchable(path, lenient);
    return field == null ? Node.NONE : orZeroTerms(in(field, boost), boost);
  }

  static String text(Options options) {
    return limited(options.text("query"), options);
  }

  static String limited(String text, Options options) {
    if (text.length() > MAX_LENGTH) {
      throw options.error("[query] is limited to " + MAX_LENGTH + " characters");
    }
    return text;
  }

  /** The query on one field, or null if the text has no terms there. */
  @Nullable Node in(Mapped.Leaf field, float boost) {
    Analyzer own = analyzerOf(field);
    if (own != null) {
      return kind == Kind.WORDS
              || kind == Kind.PHRASE
              || (kind == Kind.WORDS_SO_FAR && !endsInAWord(own))
          ? analyzed(field, new TextLeaves(context, field.path(), fuzziness, boost))
          : unfinished(field, own, boost, leaves -> analyzed(field, leaves));
    }
    context.countClause();
    try {
      if (isPrefixIn(field)) {
        return Nodes.constant(new ValueQueries(context).startingWith(field, value), boost);
      }
      return fuzziness.isOff()
          ? new ValueQueries(context).equalTo(field, value, boost)
          : context
              .weights()
              .fuzzy(field.path(), ValueQueries.pattern(field, value), fuzziness, boost);
    } catch (IllegalArgumentException e) {
      if (lenient) {
        return Node.NONE;
      }
      throw e;
    }
  }

  /** A last word that its stemmer has respelled is a prefix as it was typed, or a whole word. */
  private @Nullable Node unfinished(
      Mapped.Leaf field, Analyzer own, float boost, Function<TextLeaves, @Nullable Node> begun) {
    var plain = new TextLeaves(context, field.path(), fuzziness, boost);
    Respelling last = Respelling.ofLastWord(own, text);
    if (last == null) {
      return begun.apply(plain);
    }
    context.noteRespelling();
    Node asTyped =
        begun.apply(new TextLeaves(context, field.path(), fuzziness, boost, last::undone));
    Node whole = built(field, plain, isPhrase() ? Kind.PHRASE : Kind.WORDS);
    return asTyped == null || whole == null ? null : Nodes.disMax(List.of(asTyped, whole), 0);
  }

  /** Whether the text, as one value, may be unfinished. A number or an id typed so far is not. */
  private boolean isPrefixIn(Mapped.Leaf field) {
    return switch (kind) {
      case WORDS, PHRASE -> false;
      case WORDS_PREFIX, PHRASE_PREFIX -> true;
      case WORDS_SO_FAR ->
          field.type() instanceof FieldType.Keyword && context.schema().has(field.path());
    };
  }

  /** The analyzer for the text on a field, or null if the text is one value there. */
  @Nullable Analyzer analyzerOf(Mapped.Leaf field) {
    return switch (field.type()) {
      case FieldType.Text type -> analyzer == null ? type.searchAnalyzer() : analyzer;
      case FieldType.Keyword _ when !isPhrase() && !field.path().equals(MetadataFields.INDEX) ->
          analyzer;
      default -> null;
    };
  }

  /** As {@link #in}, for {@code analyze_wildcard}: each term at the last position is a prefix. */
  @Nullable Node prefixesIn(Mapped.Leaf field, float boost) {
    Analyzer own = analyzerOf(field);
    if (own == null) {
      return field.type() instanceof FieldType.Keyword ? in(field, boost) : Node.NONE;
    }
    List<List<String>> positions = new ArrayList<>();
    Tokens.forEachPositioned(
        own,
        text,
        (term, increment) -> {
          context.countClause();
          if (increment > 0) {
            positions.add(new ArrayList<>());
          }
          positions.getLast().add(term.utf8ToString());
        });
    return positions.isEmpty()
        ? null
        : unfinished(
            field,
            own,
            boost,
            leaves -> leaves.endingInPrefixes(positions, operator, minimumShould));
  }

  /** Analyses the text as for a field, and lets {@code leaves} turn its terms into nodes. */
  @Nullable Node analyzed(Mapped.Leaf field, TextLeaves leaves) {
    Analyzer own = requireNonNull(analyzerOf(field));
    if (kind == Kind.WORDS || kind == Kind.PHRASE) {
      if (lastWords == null || !lastWords.analyzer().equals(own)) {
        lastWords = PlainWords.of(own, text);
      }
      List<Word> words = lastWords.words();
      if (words != null) {
        return words.isEmpty()
            ? null
            : kind == Kind.PHRASE
                ? leaves.plainPhrase(words, slop)
                : leaves.plainWords(words, operator, minimumShould);
      }
    }
    return built(field, leaves);
  }

  /** As {@link #analyzed}, for any kind and any graph of terms. */
  @Nullable Node built(Mapped.Leaf field, TextLeaves leaves) {
    return built(field, leaves, kind);
  }

  private @Nullable Node built(Mapped.Leaf field, TextLeaves leaves, Kind as) {
    var builder =
        new QueryBuilder(requireNonNull(analyzerOf(field))) {
          private boolean severalWordSynonyms;
          private int terms;

          // Each way through a graph repeats the terms, so they are counted as they are made.
          private void count(int more) {
            terms += more;
            if (terms > ParseContext.MAX_CLAUSES) {
              throw ParseContext.tooManyClauses();
            }
          }

          @Override
          protected Query createFieldQuery(
              TokenStream source, Occur occur, String name, boolean quoted, int phraseSlop) {
            setEnableGraphQueries(!source.hasAttribute(Shingled.class));
            return super.createFieldQuery(source, occur, name, quoted, phraseSlop);
          }

          @Override
          protected Query newTermQuery(Term term, float boost) {
            count(1);
            return super.newTermQuery(term, boost);
          }

          @Override
          protected Query analyzePhrase(String name, TokenStream words, int phraseSlop)
              throws IOException {
            Query phrase = super.analyzePhrase(name, words, phraseSlop);
            count(phrase instanceof PhraseQuery plain ? plain.getTerms().length : 1);
            return phrase;
          }

          @Override
          protected Query analyzeGraphBoolean(String name, TokenStream graph, Occur occur)
              throws IOException {
            severalWordSynonyms = true;
            return super.analyzeGraphBoolean(name, graph, occur);
          }

          @Override
          protected Query analyzeGraphPhrase(TokenStream graph, String name, int phraseSlop)
              throws IOException {
            return phraseSlop > 0
                ? super.analyzeGraphPhrase(graph, name, phraseSlop)
                : new Carrier(leaves.anyPhrase(graph, as == Kind.PHRASE_PREFIX));
          }
        };
    builder.setAutoGenerateMultiTermSynonymsPhraseQuery(synonymPhrases);
    Query query =
        isPhrase()
            ? builder.createPhraseQuery(field.path(), text, slop)
            : builder.createBooleanQuery(field.path(), text, operator.occur());
    Kind own =
        as != Kind.WORDS_SO_FAR
            ? as
            : builder.severalWordSynonyms || endsInAWord(builder.getAnalyzer())
                ? Kind.WORDS_PREFIX
                : Kind.WORDS;
    return query == null ? null : leaves.convert(query, own, isPhrase() ? null : minimumShould);
  }

  private boolean endsInAWord(Analyzer words) {
    try (TokenStream stream = words.tokenStream("", text)) {
      OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
      int end = 0;
      stream.reset();
      while (stream.incrementToken()) {
        end = offsets.endOffset();
      }
      stream.end();
      return end == offsets.endOffset();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Node orZeroTerms(@Nullable Node node, float boost) {
    if (node != null) {
      return node;
    }
    return zeroTerms == ZeroTerms.ALL ? Nodes.constant(Node.ALL, boost) : Node.NONE;
  }

  /** Adds a field's query, or for null what {@code zero_terms_query} says. */
  void addTo(List<Node> choices, @Nullable Node node, float boost) {
    if (node != null || zeroTerms == ZeroTerms.ALL) {
      choices.add(orZeroTerms(node, boost));
    }
  }

  private boolean isPhrase() {
    return kind == Kind.PHRASE || kind == Kind.PHRASE_PREFIX;
  }
}
