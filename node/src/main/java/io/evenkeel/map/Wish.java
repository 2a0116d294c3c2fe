package io.evenkeel.map;

import io.evenkeel.wire.Hashes;
import java.util.List;

/**
 * What a request wants of one part of the catalog, whether or not that is so already.
 *
 * @param path such as {@code index, jobs, settings, refresh_interval}. It covers every longer one,
 *     and a step may have wildcards
 * @param value {@link #ABSENT}, or a hash that is equal for wishes which agree
 */
public record Wish(List<String> path, long value) {
  private static final long ABSENT = 0;

  /** Coordinators keep wishes, so a longer step becomes a pattern. */
  private static final int LONGEST_STEP = 100;

  public Wish {
    path = path.stream().map(Wish::shortened).toList();
  }

  private static String shortened(String step) {
    return step.codePointCount(0, step.length()) <= LONGEST_STEP
        ? step
        : step.substring(0, step.offsetByCodePoints(0, LONGEST_STEP - 1)) + "*";
  }

  public static Wish of(List<String> path, String value) {
    return new Wish(path, Hashes.of(value) | 1);
  }

  public static Wish absent(List<String> path) {
    return new Wish(path, ABSENT);
  }

  public boolean removes() {
    return value == ABSENT;
  }

  /** Whether two names or patterns may stand for one name. Only a pattern's two ends count. */
  public static boolean mayMeet(String step, String other) {
    if (step.contains("*") && other.contains("*")) {
      return (head(step).startsWith(head(other)) || head(other).startsWith(head(step)))
          && (tail(step).endsWith(tail(other)) || tail(other).endsWith(tail(step)));
    }
    return step.equals(other) || fits(step, other) || fits(other, step);
  }

  private static boolean fits(String name, String pattern) {
    return pattern.contains("*") && name.startsWith(head(pattern)) && name.endsWith(tail(pattern));
  }

  private static String head(String pattern) {
    return pattern.substring(0, pattern.indexOf('*'));
  }

  private static String tail(String pattern) {
    return pattern.substring(pattern.lastIndexOf('*') + 1);
  }
}
