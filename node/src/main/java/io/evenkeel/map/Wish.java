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

  /** Whether the two may want different things of one part. */
  public boolean contradicts(Wish other) {
    if (value == other.value) {
      return false;
    }
    for (int i = 0; i < Math.min(path.size(), other.path.size()); i++) {
      if (!mayMeet(path.get(i), other.path.get(i))) {
        return false;
      }
    }
    return true;
  }

  /** A pattern is told only by what comes before its first star. */
  private static boolean mayMeet(String step, String other) {
    return step.equals(other) || begins(step, other) || begins(other, step);
  }

  private static boolean begins(String pattern, String step) {
    int star = pattern.indexOf('*');
    return star >= 0 && step.regionMatches(0, pattern, 0, star);
  }
}
