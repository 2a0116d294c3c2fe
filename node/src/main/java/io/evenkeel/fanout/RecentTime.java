package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import java.time.Duration;

/**
 * A moving average of frames' times, which fades while none is answered. Otherwise a relay with few
 * frames would take a slow spell that is long over for strain, and wait for a frozen server.
 */
final class RecentTime {
  private static final int FRAMES_AVERAGED = 8;

  /** A relay that is in steady use has no gap this long, even at the longest stride. */
  private static final long KEPT_NANOS = Duration.ofMillis(250).toNanos();

  private static final double FADING_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private long nanos;
  private long addedAtNanos;

  RecentTime(Clock clock) {
    this.clock = clock;
    addedAtNanos = clock.nowNanos();
  }

  void add(long frameNanos) {
    long before = nanos();
    nanos = before + (frameNanos - before) / FRAMES_AVERAGED;
    addedAtNanos = clock.nowNanos();
  }

  long nanos() {
    long idleNanos = clock.nowNanos() - addedAtNanos - KEPT_NANOS;
    return idleNanos <= 0 ? nanos : (long) (nanos * StrictMath.exp(-idleNanos / FADING_NANOS));
  }
}
