package io.evenkeel.tools.verify.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** How often each promise was put to the test, and where it broke. */
public final class Findings {
  public record Violation(Promise promise, long time, String evidence) {}

  private final Map<Promise, Long> checks;
  private final List<Violation> violations;
  private final BlockKind kind;

  public Findings() {
    this(new EnumMap<>(Promise.class), new ArrayList<>(), BlockKind.PLAIN);
  }

  private Findings(Map<Promise, Long> checks, List<Violation> violations, BlockKind kind) {
    this.checks = checks;
    this.violations = violations;
    this.kind = kind;
  }

  /** A view that counts each check for the promise that the block is there to test. */
  Findings about(String block) {
    return new Findings(checks, violations, BlockKind.of(block));
  }

  /** Counts one check, and returns whether it held. */
  boolean check(Promise promise, boolean held, long time, Supplier<String> evidence) {
    checks.merge(kind.testedBy(promise), 1L, Long::sum);
    if (!held) {
      violations.add(new Violation(kind.testedBy(promise), time, evidence.get()));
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
