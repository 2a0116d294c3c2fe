package io.evenkeel.runtime;

/**
 * A clock that all but stops while its reader does, so that a node's own pause makes no request
 * look overdue. It keeps time if it is read every few milliseconds. Confined to one thread.
 */
public final class WatchedClock implements Clock {
  private final Clock real;
  private long watchedNanos;
  private long readAtNanos;

  public WatchedClock(Clock real) {
    this.real = real;
    readAtNanos = real.nowNanos();
  }

  @Override
  public long nowNanos() {
    long nowNanos = real.nowNanos();
    watchedNanos += Math.min(nowNanos - readAtNanos, Lateness.GRACE_NANOS);
    readAtNanos = nowNanos;
    return watchedNanos;
  }
}
