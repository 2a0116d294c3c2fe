package io.evenkeel.query.suggest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;

/** The {@code term} suggester. A word that is too rare to be published counts as missing. */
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

  private record Option(String text, float score, long listings) {}

  private final ParseContext context;
  private final String field;
  private final Analyzer analyzer;
  private final Mode mode;
  private final Comparator<Option> order;
  private final int size;
  private final int edits;
  private final int prefixLength;
  private final int shortestWord;
  private final float accuracy;
  private final double leastListings;
  private final double mostListings;

  TermSuggester(ParseContext context, Options options) {
    this.context = context;
    field = options.text("field");
    Mapped.Leaf leaf = context.schema().field(field);
    if (leaf == null || !(leaf.type() instanceof FieldType.Text type)) {
      throw options.error("needs a text field, but [" + field + "] is none");
    }
    String named = options.optionalText("analyzer");
    analyzer =
        named == null ? type.searchAnalyzer() : context.schema().analyzers().searchAnalyzer(named);
    mode = options.choice("suggest_mode", Mode.MISSING);
    Comparator<Option> byScore = Comparator.comparingDouble(Option::score);
    Comparator<Option> byListings = Comparator.comparingLong(Option::listings);
    order =
        (options.choice("sort", Sort.SCORE) == Sort.SCORE
                ? byScore.thenComparing(byListings)
                : byListings.thenComparing(byScore))
            .reversed();
    size = options.integer("size", 5, 1, Integer.MAX_VALUE);
    edits = options.integer("max_edits", 2, 1, 2);
    prefixLength = options.integer("prefix_length", 1, 0, Integer.MAX_VALUE);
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

  void suggest(String text, ArrayNode entries) {
    try (TokenStream words = analyzer.tokenStream("", text)) {
      var term = words.addAttribute(CharTermAttribute.class);
      var offsets = words.addAttribute(OffsetAttribute.class);
      words.reset();
      while (words.incrementToken()) {
        ArrayNode shown =
            Suggestions.entry(entries, term.toString(), offsets.startOffset(), offsets.endOffset());
        optionsFor(term.toString())
            .forEach(
                option ->
                    shown
                        .addObject()
                        .put("text", option.text)
                        .put("score", option.score)
                        .put("freq", option.listings));
      }
      words.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Option> optionsFor(String word) {
    TermStatistics statistics = context.statistics();
    Map<String, Float> near = context.nearTerms(field, word, edits, prefixLength);
    long own = near.remove(word) == null ? 0 : statistics.docFreq(field, word);
    if (word.codePoints().count() < shortestWord
        || own > (mode == Mode.MISSING ? 0 : mostListings)) {
      return List.of();
    }
    return near.entrySet().stream()
        .map(
            each ->
                new Option(
                    each.getKey(), each.getValue(), statistics.docFreq(field, each.getKey())))
        .filter(
            option ->
                option.score >= accuracy
                    && (mode == Mode.ALWAYS || option.listings > own)
                    && option.listings >= leastListings)
        .sorted(order)
        .limit(size)
        .toList();
  }
}
