package io.evenkeel.store;

/**
 * When an id was last written or found unchanged, in nanoseconds on its {@linkplain
 * Marks#clockNanos group's clock}. They keep a write that was held up from undoing a later one.
 *
 * @param epoch that of the log entry
 * @param loggedAt when the entry was made
 * @param askedAt by when all the requests that wrote the id or found it unchanged had reached their
 *     routers
 * @param router the run of the router that sent the last of them, or 0
 * @param routerNanos {@code askedAt} on that router's clock, by which its own requests compare
 *     exactly
 * @param versionAge how long before {@code loggedAt} the version was logged: 0 unless a noop
 *     followed
 */
public record Stamps(
    long epoch, long loggedAt, long askedAt, long router, long routerNanos, long versionAge) {
  /** Those of a listing from before its group had a clock. */
  public static final Stamps NONE = new Stamps(0, 0, 0, 0, 0, 0);

  /** When the version was logged. */
  public long writtenAt() {
    return loggedAt - versionAge;
  }

  /** The epoch comes first, because a group that goes on from an old copy has its old clock. */
  public boolean loggedAfter(Stamps other) {
    return epoch != other.epoch ? epoch > other.epoch : loggedAt > other.loggedAt;
  }

  /** How much later than the other this was asked for, by the closer of the clocks that tell. */
  public long nanosAskedAfter(Stamps other) {
    long gap = askedAt - other.askedAt;
    return router != 0 && router == other.router
        ? Math.min(gap, routerNanos - other.routerNanos)
        : gap;
  }
}
