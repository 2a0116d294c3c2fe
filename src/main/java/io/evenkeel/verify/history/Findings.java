package io.evenkeel.verify.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** How often each promise was put to the test, and where it broke. */
public final class Findings {
  public record Violation(Promise promise, long time, String evidence) {}

  private final Map<Promise, Long> checks = new EnumMap<>(Promise.class);
  private final List<Violation> violations = new ArrayList<>();

  /** Counts one check, and returns whether it held. */
  boolean check(Promise promise, boolean held, long time, Supplier<String> evidence) {
    checks.merge(promise, 1L, Long::sum);
    if (!held) {
      violations.add(new Violation(promise, time, evidence.get()));
    }
    return held;
  }

  public long checks(Promise promise) {
    return checks.getOrDefault(promise, 0L);
  }

  /** Earliest first. */
  public List<Violation> violations() {
    return violations.stream().sorted(Comparator.comparingLong(Violation::time)).toList();
  }
}
