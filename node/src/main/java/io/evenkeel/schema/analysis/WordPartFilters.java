package io.evenkeel.schema.analysis;

import io.evenkeel.schema.json.Options;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterIterator;
import org.apache.lucene.analysis.shingle.ShingleFilter;

/** The token filters that split words into parts, or join them to their neighbours. */
final class WordPartFilters {
  private static final int LONGEST_SHINGLE = 16;
  private static final int LONGEST_SUBWORD = 255;
  private static final long PART_BYTES = 128;

  private static final Map<String, Integer> SCRIPTS =
      Map.of(
          "han",
          CJKBigramFilter.HAN,
          "hiragana",
          CJKBigramFilter.HIRAGANA,
          "katakana",
          CJKBigramFilter.KATAKANA,
          "hangul",
          CJKBigramFilter.HANGUL);

  private static final Map<String, Integer> DELIMITER_FLAGS_ON =
      Map.of(
          "generate_word_parts",
          WordDelimiterGraphFilter.GENERATE_WORD_PARTS,
          "generate_number_parts",
          WordDelimiterGraphFilter.GENERATE_NUMBER_PARTS,
          "split_on_case_change",
          WordDelimiterGraphFilter.SPLIT_ON_CASE_CHANGE,
          "split_on_numerics",
          WordDelimiterGraphFilter.SPLIT_ON_NUMERICS,
          "stem_english_possessive",
          WordDelimiterGraphFilter.STEM_ENGLISH_POSSESSIVE);

  private static final Map<String, Integer> DELIMITER_FLAGS_OFF =
      Map.of(
          "catenate_words",
          WordDelimiterGraphFilter.CATENATE_WORDS,
          "catenate_numbers",
          WordDelimiterGraphFilter.CATENATE_NUMBERS,
          "catenate_all",
          WordDelimiterGraphFilter.CATENATE_ALL,
          "preserve_original",
          WordDelimiterGraphFilter.PRESERVE_ORIGINAL,
          "ignore_keywords",
          WordDelimiterGraphFilter.IGNORE_KEYWORDS);

  /** Lucene's codes for the kinds of character. Its constants for most are not public. */
  private static final Map<String, Integer> CHARACTER_KINDS =
      Map.of("LOWER", 1, "UPPER", 2, "ALPHA", 3, "DIGIT", 4, "ALPHANUM", 7, "SUBWORD_DELIM", 8);

  /** A character's code or the character itself, and its kind. */
  private static final Pattern KIND_RULE =
      Pattern.compile("(?:\\\\u(\\p{XDigit}{4})|\\\\?([\\x00-\\uFFFF]))\\s*+=>\\s*+(\\w++)");

  private WordPartFilters() {}

  static UnaryOperator<TokenStream> shingles(Options options) {
    int min = options.integer("min_shingle_size", 2, 2, LONGEST_SHINGLE);
    int max = options.integer("max_shingle_size", 2, min, LONGEST_SHINGLE);
    boolean unigrams = options.flag("output_unigrams", true);
    boolean loneWords = options.flag("output_unigrams_if_no_shingles", false);
    String separator = options.text("token_separator", " ");
    String filler = options.text("filler_token", "_");
    return in -> {
      var filter = new ShingleFilter(in, min, max);
      filter.setOutputUnigrams(unigrams);
      filter.setOutputUnigramsIfNoShingles(loneWords);
      filter.setTokenSeparator(separator);
      filter.setFillerToken(filler);
      return marked(filter, unigrams || min < max);
    };
  }

  static UnaryOperator<TokenStream> bigrams(Options options) {
    List<String> ignored = options.texts("ignored_scripts");
    if (!SCRIPTS.keySet().containsAll(ignored)) {
      throw options.unsupported("ignored_scripts", String.join(",", ignored));
    }
    int scripts = sum(SCRIPTS, script -> !ignored.contains(script));
    boolean unigrams = options.flag("output_unigrams", false);
    return in -> marked(new CJKBigramFilter(in, scripts, unigrams), unigrams);
  }

  private static TokenStream marked(TokenStream stream, boolean severalLengths) {
    if (severalLengths) {
      stream.addAttributeImpl(new Shingled.Mark());
    }
    return stream;
  }

  private static int sum(Map<String, Integer> flags, Predicate<String> isOn) {
    return flags.entrySet().stream()
        .filter(flag -> isOn.test(flag.getKey()))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  @SuppressWarnings("deprecation") // OpenSearch's "word_delimiter" is Lucene's graphless filter.
  static UnaryOperator<TokenStream> delimited(Options options, boolean graph) {
    int flags =
        sum(DELIMITER_FLAGS_ON, name -> options.flag(name, true))
            + sum(DELIMITER_FLAGS_OFF, name -> options.flag(name, false));
    byte[] kinds = characterKinds(options);
    var whole = new CharArraySet(options.texts("protected_words"), false);
    boolean adjustsOffsets = graph && options.flag("adjust_offsets", true);
    // The graphless filter holds a copy of every attribute for each part of a word.
    MeteredTokens.Charge charge =
        (budget, term) -> budget.make(PART_BYTES * Math.max(0, term.length() - LONGEST_SUBWORD));
    return in ->
        graph
            ? new WordDelimiterGraphFilter(in, adjustsOffsets, kinds, flags, whole)
            : new WordDelimiterFilter(new MeteredTokens(in, charge), kinds, flags, whole);
  }

  private static byte[] characterKinds(Options options) {
    var given = new TreeMap<Integer, Integer>();
    for (String rule : options.texts("type_table")) {
      Matcher parts = KIND_RULE.matcher(rule.trim());
      Integer kind = parts.matches() ? CHARACTER_KINDS.get(parts.group(3)) : null;
      if (kind == null) {
        throw options.unsupported("type_table", rule);
      }
      given.put(
          parts.group(1) == null
              ? parts.group(2).codePointAt(0)
              : Integer.parseInt(parts.group(1), 16),
          kind);
    }
    byte[] usual = WordDelimiterIterator.DEFAULT_WORD_DELIM_TABLE;
    if (given.isEmpty()) {
      return usual;
    }
    byte[] kinds = new byte[Math.max(usual.length, given.lastKey() + 1)];
    Budget.current().make(kinds.length);
    for (int c = 0; c < kinds.length; c++) {
      kinds[c] = WordDelimiterIterator.getType(c);
    }
    given.forEach((c, kind) -> kinds[c] = kind.byteValue());
    return kinds;
  }

  static UnaryOperator<TokenStream> decompounded(Options options) {
    options.require("word_list");
    var words = new CharArraySet(options.texts("word_list"), options.flag("word_list_case", false));
    int shortestWord = options.integer("min_word_size", 5, 0, Integer.MAX_VALUE);
    int min = options.integer("min_subword_size", 2, 1, LONGEST_SUBWORD);
    int max = options.integer("max_subword_size", 15, 1, LONGEST_SUBWORD);
    boolean longest = options.flag("only_longest_match", false);
    // It tries every stretch of a word.
    MeteredTokens.Charge charge =
        (budget, term) -> {
          long longestPart = Math.min(max, term.length());
          budget.step(term.length() * longestPart * (1 + longestPart / 8));
        };
    return in ->
        new Decompounder(new MeteredTokens(in, charge), words, shortestWord, min, max, longest);
  }
}
