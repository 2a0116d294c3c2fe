package io.evenkeel.map;

/** Ends a command that breaks a rule. A rule checks everything before it changes anything. */
final class Rejection extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Outcome.Reason reason;
  private final String detail;

  Rejection(Outcome.Reason reason, String detail) {
    super(detail, null, false, false);
    this.reason = reason;
    this.detail = detail;
  }

  static void unless(boolean condition, Outcome.Reason reason, String detail) {
    if (!condition) {
      throw new Rejection(reason, detail);
    }
  }

  Outcome at(long version) {
    return new Outcome.Rejected(version, reason, detail);
  }
}
