package io.evenkeel.runtime;

import java.time.Duration;

/**
 * A clock that all but stops while its reader does, so that a node's own pause makes no request
 * look overdue. It keeps time if it is read as often as its checks come. Confined to the loop.
 */
public final class WatchedClock implements Clock {
  private final Loop loop;
  private long longestStepNanos;
  private long watchedNanos;
  private long readAtNanos;

  public WatchedClock(Loop loop) {
    this.loop = loop;
    readAtNanos = loop.nowNanos();
  }

  /** Runs a task that reads this clock, after that long. */
  public void checkAfter(long nanos, Runnable check) {
    var _ = nowNanos();
    longestStepNanos = 2 * nanos;
    loop.schedule(Duration.ofNanos(nanos), check);
  }

  @Override
  public long nowNanos() {
    long nowNanos = loop.nowNanos();
    watchedNanos += Math.min(nowNanos - readAtNanos, longestStepNanos);
    readAtNanos = nowNanos;
    return watchedNanos;
  }
}
