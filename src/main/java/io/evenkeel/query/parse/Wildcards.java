package io.evenkeel.query.parse;

import java.util.List;
import java.util.function.UnaryOperator;

/** Wildcard patterns, in which {@code *}, {@code ?} and escapes are operators and the rest text. */
final class Wildcards {
  private static final String OPERATOR = "(?s)[*?]|\\\\.";

  /** Stand-ins for an operator: a character of private use, a letter and a digit. */
  private static final List<String> STAND_INS = List.of(Character.toString(0xE000), "q", "7");

  private Wildcards() {}

  /** The pattern that only this text fits. */
  static String literal(String text) {
    return text.replaceAll("[*?\\\\]", "\\\\$0");
  }

  /** The pattern with its text normalized. No operator is removed, rewritten or added. */
  static String normalized(String pattern, UnaryOperator<String> normalizer) {
    // With more operators than this, it is refused before the unsplit rest is reached.
    String[] parts = pattern.splitWithDelimiters(OPERATOR, ValueQueries.MAX_PATTERN_BYTES + 2);
    var result = new StringBuilder();
    for (int i = 0; i < parts.length; i++) {
      boolean text = i % 2 == 0 && !parts[i].isEmpty();
      result.append(
          text ? literal(fragment(parts[i], i > 0, i < parts.length - 1, normalizer)) : parts[i]);
      var _ = ValueQueries.limitedPattern(result.toString());
    }
    return result.toString();
  }

  /**
   * Normalizes text from inside a value. A filter such as {@code trim} must not take its ends for
   * the value's, so the first stand-in that the normalizer keeps is put where the operators were.
   */
  private static String fragment(
      String text,
      boolean afterOperator,
      boolean beforeOperator,
      UnaryOperator<String> normalizer) {
    for (String standIn : STAND_INS) {
      String head = afterOperator ? standIn : "";
      String tail = beforeOperator ? standIn : "";
      String whole = normalizer.apply(head + text + tail);
      int end = whole.length() - tail.length();
      if (end > head.length()
          && whole.substring(0, head.length()).equalsIgnoreCase(head)
          && whole.substring(end).equalsIgnoreCase(tail)) {
        return whole.substring(head.length(), end);
      }
    }
    return normalizer.apply(text);
  }
}
