package io.evenkeel.schema.analysis;

import io.evenkeel.schema.json.Options;
import java.io.Reader;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.analysis.charfilter.MappingCharFilter;
import org.apache.lucene.analysis.charfilter.NormalizeCharMap;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.LetterTokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.email.UAX29URLEmailTokenizer;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.analysis.pattern.PatternReplaceCharFilter;
import org.apache.lucene.analysis.pattern.PatternTokenizer;
import org.apache.lucene.analysis.standard.StandardTokenizer;

/** Tokenizers, and the character filters that run before them, by type. */
final class Tokenizers {
  /** The longest n-gram. Each extra length multiplies a listing's terms. */
  static final int MAX_GRAM = 64;

  private Tokenizers() {}

  /**
   * A tokenizer.
   *
   * @param meters what its text must pass through first
   */
  record Source(Supplier<Tokenizer> create, List<UnaryOperator<Reader>> meters) {
    Source(Supplier<Tokenizer> create) {
      this(create, List.of());
    }
  }

  static Source tokenizer(Options options) {
    String type = options.text("type");
    return switch (type) {
      case "standard" -> new Source(StandardTokenizer::new);
      case "whitespace" -> new Source(WhitespaceTokenizer::new);
      case "keyword" -> new Source(KeywordTokenizer::new);
      case "letter" -> new Source(LetterTokenizer::new);
      case "uax_url_email" -> new Source(UAX29URLEmailTokenizer::new);
      case "pattern" -> {
        var metered = new MeteredPattern(options.text("pattern", "\\W+"));
        Pattern pattern = metered.pattern();
        int group = options.integer("group", -1, -1, pattern.matcher("").groupCount());
        yield new Source(
            () -> new PatternTokenizer(pattern, group),
            List.of(in -> MeteredText.shown(in, metered::chargeFinding)));
      }
      case "edge_ngram", "ngram" -> new Source(grams(options, type.equals("edge_ngram")));
      default -> throw options.unsupported("type", type);
    };
  }

  static Chain.CharStep charFilter(Options options) {
    String type = options.text("type");
    return new Chain.CharStep(charFilter(type, options), !type.equals("html_strip"));
  }

  private static UnaryOperator<Reader> charFilter(String type, Options options) {
    return switch (type) {
      case "html_strip" -> {
        Set<String> kept = Set.copyOf(options.texts("escaped_tags"));
        yield in -> new HTMLStripCharFilter(in, kept);
      }
      case "mapping" -> {
        var builder = new NormalizeCharMap.Builder();
        var lengths = new IntSummaryStatistics();
        rules(
            options,
            "mappings",
            (from, to) -> {
              lengths.accept(from.length());
              builder.add(unescape(from), unescape(to));
            });
        NormalizeCharMap map = builder.build();
        int steps = Math.max(0, lengths.getMax()) / 8; // It may look that far ahead everywhere.
        yield in -> MeteredText.filtered(in, steps, text -> new MappingCharFilter(map, text));
      }
      case "pattern_replace" -> {
        var metered = new MeteredPattern(options.text("pattern"));
        String replacement = replacement(options, metered.pattern());
        yield in ->
            new PatternReplaceCharFilter(
                metered.pattern(),
                replacement,
                MeteredText.shown(
                    in,
                    (budget, text) -> metered.chargeReplacing(budget, text, replacement, true)));
      }
      default -> throw options.unsupported("type", type);
    };
  }

  /** Reads a {@code replacement}, and tries it now rather than on the first text that matches. */
  static String replacement(Options options, Pattern pattern) {
    String replacement = options.text("replacement", "");
    try {
      Matcher empty = MeteredPattern.compile("|" + pattern.pattern()).matcher("");
      if (empty.find()) {
        empty.appendReplacement(new StringBuilder(), replacement);
      }
      return replacement;
    } catch (IndexOutOfBoundsException e) {
      throw options.error("has a bad [replacement]: " + e.getMessage());
    }
  }

  /** Reads a list of rules written {@code from => to}. */
  private static void rules(Options options, String key, BiConsumer<String, String> sink) {
    for (String rule : options.texts(key)) {
      int arrow = rule.lastIndexOf("=>");
      if (arrow < 0) {
        throw options.error("has a rule without [=>]: [" + rule + "]");
      }
      sink.accept(rule.substring(0, arrow).trim(), rule.substring(arrow + 2).trim());
    }
  }

  private static String unescape(String text) {
    return Pattern.compile("\\\\u(\\p{XDigit}{4})|\\\\[\\\\ntrbf]")
        .matcher(text)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(
                    escape.group(1) == null
                        ? escape.group().translateEscapes()
                        : Character.toString(Integer.parseInt(escape.group(1), 16))));
  }

  private static Supplier<Tokenizer> grams(Options options, boolean edge) {
    int min = options.integer("min_gram", 1, 1, MAX_GRAM);
    int max = options.integer("max_gram", 2, min, MAX_GRAM);
    IntPredicate inWord =
        options.texts("token_chars").stream()
            .distinct()
            .map(name -> characters(name, options))
            .reduce(IntPredicate::or)
            .orElse(_ -> true);
    if (edge) {
      return () ->
          new EdgeNGramTokenizer(min, max) {
            @Override
            protected boolean isTokenChar(int c) {
              return inWord.test(c);
            }
          };
    }
    return () ->
        new NGramTokenizer(min, max) {
          @Override
          protected boolean isTokenChar(int c) {
            return inWord.test(c);
          }
        };
  }

  private static IntPredicate characters(String name, Options options) {
    return switch (name) {
      case "letter" -> Character::isLetter;
      case "digit" -> Character::isDigit;
      case "whitespace" -> Character::isWhitespace;
      case "punctuation", "symbol" -> {
        Pattern category = Pattern.compile(name.equals("symbol") ? "\\p{S}" : "\\p{P}");
        yield c -> category.matcher(Character.toString(c)).matches();
      }
      case "custom" -> {
        int[] custom = options.text("custom_token_chars").codePoints().sorted().toArray();
        yield c -> Arrays.binarySearch(custom, c) >= 0;
      }
      default -> throw options.unsupported("token_chars", name);
    };
  }
}
