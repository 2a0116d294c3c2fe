package io.evenkeel.tools.bench.oracle;

/** What became of one search, and why. */
public record Verdict(Outcome outcome, String reason) {
  public static final Verdict CORRECT = new Verdict(Outcome.CORRECT, "");

  public enum Outcome {
    CORRECT,
    /** Refused with a 429. */
    SHED,
    /** Any other error, or no reply. */
    FAILED,
    /** The answer says that it is incomplete. */
    PARTIAL,
    /** A hit shows a revision that a settled write had replaced or deleted. */
    STALE,
    WRONG
  }

  static Verdict wrong(String reason) {
    return new Verdict(Outcome.WRONG, reason);
  }

  public boolean correct() {
    return outcome == Outcome.CORRECT;
  }
}
