package io.evenkeel.query.parse;

import io.evenkeel.runtime.ApiException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** OpenSearch's {@code minimum_should_match}: {@code 2}, {@code -1}, {@code 75%}, {@code 3<90%}. */
final class MinimumShouldMatch {
  private static final int MAX_LENGTH = 200;
  private static final Pattern RULE = Pattern.compile("(?:(\\d{1,6})<)?([+-]?\\d{1,6})(%?)");
  private static final Pattern LESS = Pattern.compile("\\s*<\\s*");
  private static final Pattern SPACE = Pattern.compile("\\s+");

  private MinimumShouldMatch() {}

  /** How many of {@code optional} clauses must match. */
  static int of(@Nullable String rules, int optional) {
    if (rules == null) {
      return 0;
    } else if (rules.length() == 1 && rules.charAt(0) >= '0' && rules.charAt(0) <= '9') {
      return rules.charAt(0) - '0';
    }
    if (rules.length() > MAX_LENGTH) {
      throw ApiException.badRequest(
          "[minimum_should_match] is limited to " + MAX_LENGTH + " characters");
    }
    int required = optional;
    for (String text : SPACE.split(LESS.matcher(rules.trim()).replaceAll("<"), -1)) {
      Matcher rule = RULE.matcher(text);
      if (!rule.matches()) {
        throw ApiException.badRequest("cannot read the [minimum_should_match] [" + rules + "]");
      }
      if (rule.group(1) == null || optional > Integer.parseInt(rule.group(1))) {
        int amount = Integer.parseInt(rule.group(2));
        int count = rule.group(3).isEmpty() ? amount : optional * amount / 100;
        required = amount < 0 ? optional + count : count;
      }
    }
    return Math.max(0, required);
  }
}
