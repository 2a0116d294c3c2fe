package io.evenkeel.query.parse;

import io.evenkeel.schema.json.Options;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far a term may differ: one edit from length {@code oneFrom}, two from {@code twoFrom}.
 *
 * @param mostTerms how many terms a fuzzy word, or the unfinished word of a phrase, may stand for
 */
record Fuzziness(
    int oneFrom, int twoFrom, int prefixLength, boolean transpositions, int mostTerms) {
  /** OpenSearch's default {@code max_expansions}. From there up, every term that fits matches. */
  static final int ALL_TERMS = 50;

  /** Longer terms must match exactly, because their automata grow too large. */
  private static final int MAX_LENGTH = 100;

  private static final int NEVER = Integer.MAX_VALUE;
  private static final Pattern AUTO = Pattern.compile("(?i)auto(?::(\\d{1,4}),(\\d{1,4}))?");

  /** Reads the fuzzy options. Query types differ in what they call transpositions. */
  static Fuzziness parse(Options options, String fallback, String transpositionsKey) {
    int prefixLength = options.integer("prefix_length", 0, 0, Integer.MAX_VALUE);
    boolean transpositions = options.flag(transpositionsKey, true);
    int mostTerms =
        Math.min(ALL_TERMS, options.integer("max_expansions", ALL_TERMS, 1, Integer.MAX_VALUE));
    String text = options.text("fuzziness", fallback);
    text = text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
    if (text.length() == 1 && text.charAt(0) >= '0' && text.charAt(0) <= '9') {
      return fixed(text.charAt(0) - '0', prefixLength, transpositions, mostTerms);
    }
    Matcher auto = AUTO.matcher(text);
    if (auto.matches()) {
      boolean plain = auto.group(1) == null;
      int one = plain ? 3 : Integer.parseInt(auto.group(1));
      return new Fuzziness(
          one,
          plain ? 6 : Integer.parseInt(auto.group(2)),
          prefixLength,
          transpositions,
          mostTerms);
    }
    throw options.unsupported("fuzziness", text);
  }

  static Fuzziness fixed(int edits, int prefixLength, boolean transpositions, int mostTerms) {
    return new Fuzziness(
        edits >= 1 ? 0 : NEVER, edits >= 2 ? 0 : NEVER, prefixLength, transpositions, mostTerms);
  }

  boolean isOff() {
    return oneFrom == NEVER;
  }

  boolean isIgnoredFor(String term) {
    return !isOff() && term.codePointCount(0, term.length()) > MAX_LENGTH;
  }

  int edits(String term) {
    int length = term.codePointCount(0, term.length());
    if (length < oneFrom || isIgnoredFor(term)) {
      return 0;
    }
    return length < twoFrom ? 1 : 2;
  }
}
