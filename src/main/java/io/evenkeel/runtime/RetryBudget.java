package io.evenkeel.runtime;

/**
 * Limits the work that a node asks for twice, so that lateness starts no storm. It is counted in
 * requests for a frame of searches, and a lighter request weighs a fraction of one. Thread-safe.
 */
public final class RetryBudget {
  private static final double EARNED_FRACTION =
      Integer.getInteger("evenkeel.hedgePercent", 5) / 100.0;

  /** So that a request that was lost is made again even if nothing else is sent. */
  private static final double EARNED_EACH_SECOND = 4;

  /** Savings fade, and so settle at this many seconds' earnings, whatever the cluster's size. */
  private static final double SAVED_SECONDS = 5;

  private static final double IDLE_SAVINGS = EARNED_EACH_SECOND * SAVED_SECONDS;

  private final Clock clock;
  private double saved = IDLE_SAVINGS;
  private long updatedAtNanos;

  RetryBudget(Clock clock) {
    this.clock = clock;
    updatedAtNanos = clock.nowNanos();
  }

  /** Notes requests that are made for the first time. */
  public synchronized void earn(double weight) {
    saved = savedNow() + weight * EARNED_FRACTION;
  }

  /** Whether an overdue request may be made again now. What that costs may overdraw the budget. */
  public synchronized boolean allowsMore() {
    saved = savedNow();
    return saved > 0;
  }

  /** Notes requests that are made in the place of an overdue one. */
  public synchronized void spend(double weight) {
    saved -= weight;
  }

  private double savedNow() {
    long nowNanos = clock.nowNanos();
    double kept = StrictMath.exp((updatedAtNanos - nowNanos) / 1e9 / SAVED_SECONDS);
    updatedAtNanos = nowNanos;
    return IDLE_SAVINGS + (saved - IDLE_SAVINGS) * kept;
  }
}
