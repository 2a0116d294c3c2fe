package io.evenkeel.replication;

import io.evenkeel.store.Stamps;

/**
 * When a request reached its router, on a group's clock.
 *
 * @param likely if the clocks run alike
 * @param by no later, but for the drift since then, which whoever compares with it allows for
 * @param router that router's run, or 0
 * @param routerNanos the same on that router's clock
 * @param heldNanos how much earlier its client may have made it
 */
public record Asked(long likely, long by, long router, long routerNanos, long heldNanos) {
  public Asked(long by, long router, long routerNanos) {
    this(by, by, router, routerNanos, 0);
  }

  /** That of the last of the requests that left these stamps. */
  public static Asked of(Stamps stamps) {
    return new Asked(stamps.askedAt(), stamps.router(), stamps.routerNanos());
  }

  /** The same, if it may have been made that much earlier still. */
  public Asked heldFor(long nanos) {
    return new Asked(likely, by, router, routerNanos, heldNanos + nanos);
  }

  /** Whether no request is earlier than the other without being earlier than this too. */
  public boolean follows(Asked other) {
    boolean sameRouter = router == other.router && router != 0;
    return sameRouter
        ? routerNanos - other.routerNanos >= 0 && by >= other.likely
        : likely >= other.likely && by >= other.by;
  }
}
