package io.evenkeel.schema.analysis;

import io.evenkeel.schema.analysis.Chain.Step;
import io.evenkeel.schema.json.Options;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.text.ParseException;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicNormalizationFilter;
import org.apache.lucene.analysis.cjk.CJKWidthFilter;
import org.apache.lucene.analysis.core.DecimalDigitFilter;
import org.apache.lucene.analysis.core.FlattenGraphFilter;
import org.apache.lucene.analysis.core.UpperCaseFilter;
import org.apache.lucene.analysis.de.GermanNormalizationFilter;
import org.apache.lucene.analysis.el.GreekLowerCaseFilter;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.ga.IrishLowerCaseFilter;
import org.apache.lucene.analysis.hi.HindiNormalizationFilter;
import org.apache.lucene.analysis.in.IndicNormalizationFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.KeywordRepeatFilter;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.miscellaneous.RemoveDuplicatesTokenFilter;
import org.apache.lucene.analysis.miscellaneous.ScandinavianFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.ScandinavianNormalizationFilter;
import org.apache.lucene.analysis.miscellaneous.SetKeywordMarkerFilter;
import org.apache.lucene.analysis.miscellaneous.StemmerOverrideFilter;
import org.apache.lucene.analysis.miscellaneous.TrimFilter;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenFilter;
import org.apache.lucene.analysis.ngram.NGramTokenFilter;
import org.apache.lucene.analysis.pattern.PatternReplaceFilter;
import org.apache.lucene.analysis.reverse.ReverseStringFilter;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymFilter;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.analysis.tr.ApostropheFilter;
import org.apache.lucene.analysis.tr.TurkishLowerCaseFilter;
import org.apache.lucene.analysis.util.ElisionFilter;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;

/** Token filters by type. */
final class TokenFilters {
  private static final int SYNONYM_PAIR_BYTES = 4;

  private TokenFilters() {}

  /**
   * Builds a filter.
   *
   * @param before the chain ahead of it, which synonym rules pass through
   * @param alwaysLenient whether synonyms are {@code lenient} whatever their options say
   */
  static Step step(Options options, Analyzer before, boolean alwaysLenient) {
    String type = options.text("type");
    return switch (type) {
      case "lowercase" -> Step.ofSpelling(lowerCase(options));
      case "uppercase" -> Step.ofSpelling(UpperCaseFilter::new);
      case "trim" -> Step.ofSpelling(TrimFilter::new);
      case "german_normalization" -> Step.ofSpelling(GermanNormalizationFilter::new);
      case "arabic_normalization" -> Step.ofSpelling(ArabicNormalizationFilter::new);
      case "cjk_width" -> Step.ofSpelling(CJKWidthFilter::new);
      case "decimal_digit" -> Step.ofSpelling(DecimalDigitFilter::new);
      case "hindi_normalization" -> Step.ofSpelling(HindiNormalizationFilter::new);
      case "indic_normalization" -> Step.ofSpelling(IndicNormalizationFilter::new);
      case "scandinavian_folding" -> Step.ofSpelling(ScandinavianFoldingFilter::new);
      case "scandinavian_normalization" -> Step.ofSpelling(ScandinavianNormalizationFilter::new);
      case "asciifolding" -> {
        boolean keep = options.flag("preserve_original", false);
        yield keep
            ? new Step(
                in -> MeteredTokens.multiplied(new ASCIIFoldingFilter(in, true)),
                ASCIIFoldingFilter::new,
                ASCIIFoldingFilter::new,
                false,
                false)
            : Step.ofSpelling(ASCIIFoldingFilter::new);
      }
      case "elision" -> {
        boolean ignoreCase = options.flag("articles_case", false);
        CharArraySet articles =
            options.has("articles")
                ? new CharArraySet(options.texts("articles"), ignoreCase)
                : FrenchAnalyzer.DEFAULT_ARTICLES;
        yield Step.ofSpelling(in -> new ElisionFilter(in, articles));
      }
      case "pattern_replace" -> {
        var replacing = replacing(options);
        yield new Step(replacing, Step.SKIP, replacing, true, false);
      }
      case "flatten_graph" -> Step.ofSequences(FlattenGraphFilter::new);
      // Lucene's n-gram filters carry a short token's position over to the next one.
      case "edge_ngram", "ngram" -> Step.ofSequences(grams(options, type.equals("edge_ngram")));
      case "shingle" -> regrouping(WordPartFilters.shingles(options));
      case "cjk_bigram" -> regrouping(WordPartFilters.bigrams(options));
      case "word_delimiter", "word_delimiter_graph" ->
          regrouping(WordPartFilters.delimited(options, type.endsWith("graph")));
      case "dictionary_decompounder" -> regrouping(WordPartFilters.decompounded(options));
      case "unique" -> {
        boolean byPosition = options.flag("only_on_same_position", false);
        yield Step.ofSequences(in -> new UniqueFilter(in, byPosition));
      }
      case "synonym", "synonym_graph" -> {
        var synonyms = synonyms(options, before, type.equals("synonym_graph"), alwaysLenient);
        yield new Step(synonyms, Step.SKIP, Step.SKIP, false, true);
      }
      default -> Step.ofWords(wordFilter(type, options));
    };
  }

  /** Synonym rules do not pass through one, since a rule cannot hold tokens that overlap. */
  private static Step regrouping(UnaryOperator<TokenStream> filter) {
    return new Step(
        in -> MeteredTokens.multiplied(filter.apply(in)), Step.SKIP, Step.SKIP, false, true);
  }

  private static UnaryOperator<TokenStream> lowerCase(Options options) {
    String language = options.optionalText("language");
    return switch (language) {
      case null -> LowerCaseFilter::new;
      case "greek" -> GreekLowerCaseFilter::new;
      case "irish" -> IrishLowerCaseFilter::new;
      case "turkish" -> TurkishLowerCaseFilter::new;
      default -> throw options.unsupported("language", language);
    };
  }

  /** Reads rules like {@code mice, mouses => mouse}. */
  private static UnaryOperator<TokenStream> givenStems(Options options) {
    options.require("rules");
    var builder = new StemmerOverrideFilter.Builder(false);
    for (String rule : options.texts("rules")) {
      String[] sides = rule.split("=>", -1);
      for (String word : sides[0].split(",", -1)) {
        if (sides.length != 2 || word.isBlank() || sides[1].isBlank()) {
          throw options.error("has a bad rule: [" + rule + "]");
        }
        Budget.current().make(Analyzers.WORD_BYTES + sides[1].length());
        builder.add(word.trim(), sides[1].trim());
      }
    }
    try {
      var stems = builder.build();
      return in -> MeteredTokens.read(new StemmerOverrideFilter(in, stems));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static UnaryOperator<TokenStream> replacing(Options options) {
    var metered = new MeteredPattern(options.text("pattern"));
    String replacement = Tokenizers.replacement(options, metered.pattern());
    boolean all = options.flag("all", true);
    MeteredTokens.Charge charge =
        (budget, term) -> metered.chargeReplacing(budget, term, replacement, all);
    return in ->
        MeteredTokens.read(
            new PatternReplaceFilter(
                new MeteredTokens(in, charge), metered.pattern(), replacement, all));
  }

  private static UnaryOperator<TokenStream> wordFilter(String type, Options options) {
    return switch (type) {
      case "stop" -> {
        var words = Languages.stopWords(options, "_english_");
        var set = new CharArraySet(words.size(), options.flag("ignore_case", false));
        set.addAll(words);
        yield in -> new StopFilter(in, set);
      }
      case "stemmer" ->
          Languages.stemmer(options.text("language", options.text("name", "english")));
      case "snowball" ->
          Languages.snowball(options.text("language", options.text("name", "English")));
      case "porter_stem" -> PorterStemFilter::new;
      case "kstem" -> KStemFilter::new;
      case "keyword_marker" -> {
        var words = new CharArraySet(options.texts("keywords"), options.flag("ignore_case", false));
        yield in -> new SetKeywordMarkerFilter(in, words);
      }
      case "length" -> {
        int min = options.integer("min", 0, 0, Integer.MAX_VALUE);
        int max = options.integer("max", Integer.MAX_VALUE, min, Integer.MAX_VALUE);
        yield in -> new LengthFilter(in, min, max);
      }
      case "stemmer_override" -> givenStems(options);
      case "keyword_repeat" -> in -> MeteredTokens.multiplied(new KeywordRepeatFilter(in));
      case "apostrophe" -> ApostropheFilter::new;
      case "reverse" -> ReverseStringFilter::new;
      case "remove_duplicates" -> RemoveDuplicatesTokenFilter::new;
      default -> throw options.unsupported("type", type);
    };
  }

  private static UnaryOperator<TokenStream> grams(Options options, boolean edge) {
    int min = options.integer("min_gram", 1, 1, Tokenizers.MAX_GRAM);
    int max = options.integer("max_gram", 2, min, Tokenizers.MAX_GRAM);
    boolean keep = options.flag("preserve_original", false);
    // Lucene finds each gram by counting code points from the start of its word.
    MeteredTokens.Charge charge =
        (budget, term) -> budget.step((max - min + 1L) * term.length() * (term.length() / 16));
    return in ->
        MeteredTokens.multiplied(
            edge
                ? new EdgeNGramTokenFilter(in, min, max, keep)
                : new NGramTokenFilter(new MeteredTokens(in, charge), min, max, keep));
  }

  @SuppressWarnings("deprecation") // OpenSearch's "synonym" is Lucene's older, graphless filter.
  private static UnaryOperator<TokenStream> synonyms(
      Options options, Analyzer before, boolean graph, boolean alwaysLenient) {
    boolean lenient = options.flag("lenient", false) || alwaysLenient;
    Budget building = Budget.current();
    var parser =
        new SolrSynonymParser(true, options.flag("expand", true), before) {
          // A rule makes a pair of every two of its words.
          @Override
          public void add(CharsRef input, CharsRef output, boolean keepsInput) {
            building.step(1 + ((long) input.length + output.length) / 8);
            building.make(SYNONYM_PAIR_BYTES);
            if (!lenient || (input.length > 0 && output.length > 0)) {
              super.add(input, output, keepsInput);
            }
          }

          @Override
          public CharsRef analyze(String text, CharsRefBuilder reuse) throws IOException {
            try {
              return super.analyze(text, reuse);
            } catch (IllegalArgumentException e) {
              if (lenient) {
                return new CharsRef();
              }
              throw e;
            }
          }
        };
    try {
      parser.parse(new StringReader(String.join("\n", options.texts("synonyms"))));
      SynonymMap map = parser.build();
      if (map.fst == null) {
        return in -> in;
      }
      // From each token, it may look as far ahead as the longest rule.
      MeteredTokens.Charge charge = (budget, _) -> budget.step(map.maxHorizontalContext);
      return in -> {
        var metered = new MeteredTokens(in, charge);
        return MeteredTokens.multiplied(
            graph
                ? new SynonymGraphFilter(metered, map, false)
                : new SynonymFilter(metered, map, false));
      };
    } catch (ParseException | IOException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw options.error("has a bad rule: " + e.getMessage() + ": " + cause.getMessage());
    }
  }
}
