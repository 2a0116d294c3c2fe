package io.evenkeel.query.suggest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.evenkeel.query.parse.NearWords;
import io.evenkeel.query.parse.NearWords.Term;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.shingle.ShingleFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/** The {@code term} suggester. */
final class TermSuggester {
  private enum Mode {
    MISSING,
    POPULAR,
    ALWAYS
  }

  private enum Sort {
    SCORE,
    FREQUENCY
  }

  /** {@code isPlain} is false for a shingle, and for a synonym of the word before. */
  record Word(String text, int start, int end, boolean isPlain) {}

  private final ParseContext context;
  private final String field;
  private final Analyzer analyzer;
  private final Mode mode;
  private final Comparator<Term> order;
  private final int size;
  private final NearWords near;
  private final int shortestWord;
  private final float accuracy;
  private final double leastListings;
  private final double mostListings;

  TermSuggester(ParseContext context, Options options) {
    this.context = context;
    field = options.text("field");
    analyzer = analyzer(context, options, textField(context, options));
    mode = options.choice("suggest_mode", Mode.MISSING);
    Comparator<Term> byScore = Comparator.comparingDouble(Term::similarity);
    Comparator<Term> byListings = Comparator.comparingLong(Term::listings);
    order =
        (options.choice("sort", Sort.SCORE) == Sort.SCORE
                ? byScore.thenComparing(byListings)
                : byListings.thenComparing(byScore))
            .reversed()
            .thenComparing(Term::text, SortValue::compareText);
    size = options.integer("size", 5, 1, Integer.MAX_VALUE);
    int edits = options.integer("max_edits", 2, 1, 2);
    int prefixLength = options.integer("prefix_length", 1, 0, Integer.MAX_VALUE);
    near = new NearWords(context, field, edits, prefixLength);
    shortestWord = options.integer("min_word_length", 4, 1, Integer.MAX_VALUE);
    accuracy = (float) options.number("accuracy", 0.5);
    leastListings = Math.floor(listings(options.number("min_doc_freq", 0)));
    mostListings = Math.ceil(listings(options.number("max_term_freq", 0.01)));
    options.allowOnly("string_distance", "internal");
    List.of("shard_size", "max_inspections").forEach(options::get); // Every near term is looked at.
  }

  /** A number below 1 is a part of all listings. */
  private double listings(double given) {
    return given < 1 ? given * (double) context.statistics().docCount(field) : given;
  }

  static FieldType.Text textField(ParseContext context, Options options) {
    Mapped.Leaf leaf = context.schema().field(options.text("field"));
    if (leaf == null || !(leaf.type() instanceof FieldType.Text type)) {
      throw options.error("needs a text field, but [" + options.text("field") + "] is none");
    }
    return type;
  }

  static Analyzer analyzer(ParseContext context, Options options, FieldType.Text type) {
    String named = options.optionalText("analyzer");
    return named == null
        ? type.searchAnalyzer()
        : context.schema().analyzers().searchAnalyzer(named);
  }

  static List<Word> words(Analyzer analyzer, String text) {
    List<Word> words = new ArrayList<>();
    try (TokenStream tokens = analyzer.tokenStream("", text)) {
      var term = tokens.addAttribute(CharTermAttribute.class);
      var offsets = tokens.addAttribute(OffsetAttribute.class);
      var step = tokens.addAttribute(PositionIncrementAttribute.class);
      var type = tokens.addAttribute(TypeAttribute.class);
      tokens.reset();
      while (tokens.incrementToken()) {
        words.add(
            new Word(
                term.toString(),
                offsets.startOffset(),
                offsets.endOffset(),
                step.getPositionIncrement() > 0
                    && !type.type().equals(ShingleFilter.DEFAULT_TOKEN_TYPE)));
      }
      tokens.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return words;
  }

  /** The options of each word that is long enough. */
  Map<String, List<Term>> optionsFor(List<String> words) {
    Map<String, List<Term>> options = new HashMap<>();
    near.of(words.stream().filter(word -> word.codePoints().count() >= shortestWord).toList())
        .forEach((word, terms) -> options.put(word, optionsFor(word, terms)));
    return options;
  }

  void suggest(String text, ArrayNode entries) {
    List<Word> words = words(analyzer, text);
    Map<String, List<Term>> found = optionsFor(words.stream().map(Word::text).toList());
    for (Word word : words) {
      ArrayNode options = Suggestions.entry(entries, word.text, word.start, word.end);
      for (Term option : found.getOrDefault(word.text, List.of())) {
        options
            .addObject()
            .put("text", option.text())
            .put("score", option.similarity())
            .put("freq", option.listings());
      }
    }
  }

  private List<Term> optionsFor(String word, Map<String, Term> terms) {
    Term itself = terms.get(word);
    long own = itself == null ? 0 : itself.listings();
    if (own > (mode == Mode.MISSING ? 0 : mostListings)) {
      return List.of();
    }
    return terms.values().stream()
        .filter(
            option ->
                !option.text().equals(word)
                    && option.similarity() >= accuracy
                    && option.listings() > (mode == Mode.ALWAYS ? 0 : own)
                    && option.listings() >= leastListings)
        .sorted(order)
        .limit(size)
        .toList();
  }
}
