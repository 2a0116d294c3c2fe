package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import java.time.Duration;

/**
 * How many {@linkplain Tick ticks} apart one node needs frames to be. It is about as long as the
 * servers take over one, so one or two are on their way. That keeps the servers busy, and any more
 * would only queue. Thread-safe. See journal/a-longer-tick.md.
 */
final class Stride {
  static final int LONGEST = 4;

  /** A frame itself costs as much as 15 to 20 searches, so a larger one saves little. */
  private static final int SEARCHES_PER_FRAME = 192;

  /** Nodes disagree for a moment at each change, so it shortens only after this. */
  private static final long HELD_NANOS = Duration.ofMillis(200).toNanos();

  private final Clock clock;
  private int ticks = 1;
  private long neededAtNanos;

  Stride(Clock clock) {
    this.clock = clock;
  }

  /** The longest that is worth its wait at that many searches a second. */
  static int longestAt(double perSecond) {
    double ticks = SEARCHES_PER_FRAME / perSecond * 1e9 / Tick.NANOS;
    return Integer.highestOneBit(Math.clamp((long) ticks, 2, LONGEST));
  }

  /** Notes that the servers now take that long over a frame. */
  synchronized void need(long frameNanos) {
    int needed = Integer.highestOneBit(Math.clamp(frameNanos / Tick.NANOS, 1, LONGEST));
    if (needed >= ticks()) {
      ticks = needed;
      neededAtNanos = clock.nowNanos();
    }
  }

  synchronized int ticks() {
    return ticks > 1 && clock.nowNanos() - neededAtNanos < HELD_NANOS ? ticks : 1;
  }
}
