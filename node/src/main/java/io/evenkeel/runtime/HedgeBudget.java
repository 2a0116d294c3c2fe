package io.evenkeel.runtime;

/**
 * Limits the work that a node asks for twice, so that lateness starts no storm. It is counted in
 * one server's work on a frame of searches, and a lighter request weighs a fraction of one.
 * Thread-safe.
 *
 * <p>It has three accounts. One is filled by the CPU that the servers have to spare, and keeps
 * nothing for long, or a sudden overload would find large savings to spend. The others earn a fixed
 * few percent, and so cannot feed an overload.
 */
public final class HedgeBudget {
  /** The part of all work that may be asked for twice while the servers have full slack. */
  private static final double SPARE_PART = Tunable.number("spareHedgePercent", 25) / 100;

  /** The same however busy they are. */
  private static final double SAVED_PART = Tunable.number("hedgePercent", 2) / 100;

  /** So that a request that was lost is made again even if nothing else is sent. */
  private static final double EARNED_EACH_SECOND = 4;

  // Earnings fade, and so settle at this many seconds' worth, whatever the cluster's size.
  private static final double SPARE_SECONDS = 0.1;
  private static final double SAVED_SECONDS = 5;

  /** Enough for the frames that a server takes with it when it stops. */
  private static final double RESERVE = 60;

  /** The first account that has something left. */
  public enum Funds {
    /** It pays for any request that is a little late. */
    SPARE,
    /** It pays for those that are well overdue. */
    SAVED,
    /** It pays only for those that may never be answered. */
    RESERVE,
    NONE
  }

  private final Clock clock;
  private double spare;
  private double saved = EARNED_EACH_SECOND * SAVED_SECONDS;
  private double reserve = RESERVE;
  private long updatedAtNanos;
  private volatile double slack;
  private volatile double doubt = 1;

  public HedgeBudget(Clock clock) {
    this.clock = clock;
    updatedAtNanos = clock.nowNanos();
  }

  /** From 0, if the servers last said that they had no CPU to spare, to 1 if they had plenty. */
  public double slack() {
    return slack / doubt;
  }

  public void setSlack(double slack) {
    this.slack = slack;
  }

  /**
   * As {@link FailureDetector#doubt}. Where live servers keep missing pings, idle time is not
   * theirs to use, and a late request is seldom lost. So slack and the reserve earn that much less.
   */
  public void setDoubt(double doubt) {
    this.doubt = doubt;
  }

  /** Notes requests that are made for the first time. */
  public synchronized void earn(double weight) {
    update();
    spare += weight * SPARE_PART * slack();
    saved += weight * SAVED_PART;
  }

  public synchronized Funds funds() {
    update();
    if (slack > 0 && spare > 0) {
      return Funds.SPARE;
    }
    return saved > 0 ? Funds.SAVED : reserve > 0 ? Funds.RESERVE : Funds.NONE;
  }

  /** Notes requests that are made in the place of others. */
  public synchronized void spend(double weight) {
    switch (funds()) {
      case SPARE -> spare -= weight;
      case SAVED -> saved -= Math.min(weight, RESERVE);
      case RESERVE -> reserve -= Math.min(weight, RESERVE);
      case NONE -> {}
    }
  }

  private void update() {
    long nowNanos = clock.nowNanos();
    double seconds = (nowNanos - updatedAtNanos) / 1e9;
    updatedAtNanos = nowNanos;
    double idleSavings = EARNED_EACH_SECOND * SAVED_SECONDS;
    // A debt is repaid and does not fade, so that large hedges cost no less than small ones.
    spare *= StrictMath.exp(-seconds / (spare > 0 ? SPARE_SECONDS : SAVED_SECONDS));
    saved = idleSavings + (saved - idleSavings) * StrictMath.exp(-seconds / SAVED_SECONDS);
    reserve = Math.min(RESERVE, reserve + seconds * EARNED_EACH_SECOND / doubt);
  }
}
