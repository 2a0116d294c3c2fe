package io.evenkeel.replication.catchup;

import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;

/** Limits how many copies one server sends at once, and how fast. */
public final class CopyBudget {
  private static final int AT_ONCE = 2;

  private final Clock clock;
  private final long bytesPerSecond;
  private int running;
  private long spentUntilNanos;

  public CopyBudget(Clock clock, long bytesPerSecond) {
    this.clock = clock;
    this.bytesPerSecond = bytesPerSecond;
    spentUntilNanos = clock.nowNanos();
  }

  /** Takes a place among the running copies. A lost copy waits for none. */
  boolean tryStart(boolean lost) {
    if (running >= AT_ONCE && !lost) {
      return false;
    }
    running++;
    return true;
  }

  void finished() {
    running--;
  }

  /** Whether more may be sent. The allowance runs a tick ahead, so that ticks do not limit it. */
  boolean allows() {
    return spentUntilNanos - clock.nowNanos() <= Timing.TICK.toNanos();
  }

  void spend(long bytes) {
    long now = clock.nowNanos();
    spentUntilNanos =
        now + Math.max(0, spentUntilNanos - now) + bytes * Timing.SECOND / bytesPerSecond;
  }
}
