package io.evenkeel.query.parse;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Wildcard patterns, in which {@code *}, {@code ?} and escapes are operators and the rest text. */
final class Wildcards {
  private static final Pattern OPERATOR = Pattern.compile("(?s)[*?]|\\\\.");

  /** Stand-ins for an operator: a character of private use, a letter and a digit. */
  private static final List<String> STAND_INS = List.of(Character.toString(0xE000), "q", "7");

  private Wildcards() {}

  /** The pattern that only this text fits. */
  static String literal(String text) {
    return text.replaceAll("[*?\\\\]", "\\\\$0");
  }

  /**
   * The pattern with its text normalized, in each way that a value which fits it would be. Most
   * normalizers give one. Those that act on the start or end of a value or a word give more, since
   * a star may stand for nothing, for other words, or for the rest of a word.
   */
  static Set<String> normalized(String pattern, UnaryOperator<String> normalizer) {
    // With more operators than this, it is refused before the unsplit rest is reached.
    List<String> parts =
        Stream.of(OPERATOR.splitWithDelimiters(pattern, ValueQueries.MAX_PATTERN_BYTES + 2))
            .filter(part -> !part.isEmpty())
            .toList();
    int from = (int) parts.stream().takeWhile("*"::equals).count();
    int to = (int) parts.reversed().stream().dropWhile("*"::equals).count();
    var known = new HashMap<String, String>();
    UnaryOperator<String> once = text -> known.computeIfAbsent(text, normalizer);
    var patterns = new LinkedHashSet<String>();
    List<String> gaps = List.of("", " ");
    gaps.forEach(gap -> patterns.add(normalized(parts, gap, once)));
    // Without the stars at either end, unless a pattern so far already covers that.
    for (String gap : gaps) {
      for (int start : from < to ? List.of(0, from) : List.<Integer>of()) {
        for (int end : List.of(parts.size(), to)) {
          String bare = normalized(parts.subList(start, end), gap, once);
          String head = "*".repeat(start);
          String tail = "*".repeat(parts.size() - end);
          if (Stream.of(head + bare, bare + tail, head + bare + tail)
              .noneMatch(patterns::contains)) {
            patterns.add(bare);
          }
        }
      }
    }
    return patterns;
  }

  /** No operator is removed, rewritten or added. */
  private static String normalized(
      List<String> parts, String gap, UnaryOperator<String> normalizer) {
    var result = new StringBuilder();
    for (int i = 0; i < parts.size(); i++) {
      String part = parts.get(i);
      result.append(
          OPERATOR.matcher(part).matches()
              ? part
              : literal(fragment(part, i > 0, i < parts.size() - 1, gap, normalizer)));
      var _ = ValueQueries.limitedPattern(result.toString());
    }
    return result.toString();
  }

  /**
   * Normalizes text from inside a value. A filter such as {@code trim} must not take its ends for
   * the value's, so the first stand-in that the normalizer keeps is put where the operators were.
   *
   * @param gap what parts a stand-in from the text, unless the text has a space there
   */
  private static String fragment(
      String text,
      boolean afterOperator,
      boolean beforeOperator,
      String gap,
      UnaryOperator<String> normalizer) {
    for (String standIn : STAND_INS) {
      String head = afterOperator ? standIn + (text.startsWith(" ") ? "" : gap) : "";
      String tail = beforeOperator ? (text.endsWith(" ") ? "" : gap) + standIn : "";
      String whole = normalizer.apply(head + text + tail);
      int end = whole.length() - tail.length();
      if (end > head.length()
          && whole.substring(0, head.length()).equalsIgnoreCase(head)
          && whole.substring(end).equalsIgnoreCase(tail)) {
        return whole.substring(head.length(), end);
      }
    }
    return gap.isEmpty()
        ? normalizer.apply(text)
        : fragment(text, afterOperator, beforeOperator, "", normalizer);
  }
}
