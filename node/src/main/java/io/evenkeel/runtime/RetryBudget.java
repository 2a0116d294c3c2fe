package io.evenkeel.runtime;

/**
 * Limits the work that a node asks for twice, so that lateness starts no storm. It is counted in
 * one server's work on a frame of searches, and a lighter request weighs a fraction of one.
 * Thread-safe.
 */
public final class RetryBudget {
  private static final double EARNED_FRACTION =
      Integer.getInteger("evenkeel.hedgePercent", 2) / 100.0;

  /** So that a request that was lost is made again even if nothing else is sent. */
  private static final double EARNED_EACH_SECOND = 4;

  /** Savings fade, and so settle at this many seconds' earnings, whatever the cluster's size. */
  private static final double SAVED_SECONDS = 5;

  private static final double IDLE_SAVINGS = EARNED_EACH_SECOND * SAVED_SECONDS;

  /** Enough to ask again for the two or three frames that a server takes with it when it stops. */
  private static final double OVERDRAFT_PER_ALLOWANCE = 10;

  private static final double MOST_OVERDRAFT = 50;

  /** A further overdraft, for requests that may never be answered unless they are made again. */
  private static final double RESERVE = 100;

  private final Clock clock;
  private double saved = IDLE_SAVINGS;

  /**
   * How much of the debt is the reserve's. It is repaid last, or an outage that has used the
   * reserve would leave nothing for the next failure for half a minute.
   */
  private double fromReserve;

  private long updatedAtNanos;

  public RetryBudget(Clock clock) {
    this.clock = clock;
    updatedAtNanos = clock.nowNanos();
  }

  /** Notes requests that are made for the first time. */
  public synchronized void earn(double weight) {
    saved = savedNow() + weight * EARNED_FRACTION;
  }

  /**
   * Whether a request may be made again, now that it has taken that many times its allowance. The
   * later it is, the deeper it may overdraw. So when many are a little late, the budget goes to the
   * latest, and they cannot use up what a sudden failure needs.
   */
  public synchronized boolean allows(double allowancesTaken) {
    return allowsForStuck()
        && saved + fromReserve
            > -Math.min((allowancesTaken - 1) * OVERDRAFT_PER_ALLOWANCE, MOST_OVERDRAFT);
  }

  /** Whether a request may be made again that has taken so long that it may be lost. */
  public synchronized boolean allowsForStuck() {
    saved = savedNow();
    fromReserve = Math.clamp(-saved, 0, fromReserve);
    return saved > -MOST_OVERDRAFT - RESERVE;
  }

  /** Whether first requests have paid for that much, with no overdraft and nothing for idleness. */
  public synchronized boolean hasEarned(double weight) {
    saved = savedNow();
    return saved - IDLE_SAVINGS >= weight;
  }

  /** Notes requests that are made in the place of an overdue one. */
  public synchronized void spend(double weight) {
    saved -= weight;
  }

  /** The same for a stuck one. What that overdraws comes from the reserve. */
  public synchronized void spendOnStuck(double weight) {
    saved -= weight;
    fromReserve += Math.clamp(-saved, 0, weight);
  }

  private double savedNow() {
    long nowNanos = clock.nowNanos();
    double seconds = (nowNanos - updatedAtNanos) / 1e9;
    updatedAtNanos = nowNanos;
    return saved < 0
        ? Math.min(IDLE_SAVINGS, saved + seconds * EARNED_EACH_SECOND)
        : IDLE_SAVINGS + (saved - IDLE_SAVINGS) * StrictMath.exp(-seconds / SAVED_SECONDS);
  }
}
