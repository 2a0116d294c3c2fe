package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;

/**
 * How many {@linkplain Tick ticks} apart one node needs frames to be. It is about as long as the
 * servers take over one, so one or two are on their way. That keeps the servers busy, and any more
 * would only queue. Thread-safe. See journal/a-longer-tick.md.
 */
final class Stride {
  static final int LONGEST = 4;

  /** In searches. A frame itself costs a server as much as 15 to 20. */
  private static final int LARGE_FRAME = 96;

  /** Nodes disagree for a moment at each change, so a stride lasts this many frames at least. */
  private static final int HELD_FRAMES = 15;

  private final Clock clock;
  private final long nanosPerTick;
  private int ticks = 1;
  private long neededAtNanos;

  Stride(Clock clock, FanOutTiming timing) {
    nanosPerTick = Math.max(1, timing.strideNanos());
    this.clock = clock;
  }

  /**
   * What counts of a request's time. A server's threads take frames in turn, and a frame that is
   * already large would gain little by growing.
   */
  static long countedNanos(
      long travelNanos, long heldNanos, int threads, int searches, double perSecond) {
    return travelNanos
        + Math.min(
            heldNanos / threads * LARGE_FRAME / Math.max(LARGE_FRAME, searches),
            longestUsefulNanos(perSecond));
  }

  /** Frames that are further apart than this, at that rate of searches, save the servers little. */
  static long longestUsefulNanos(double perSecond) {
    return (long) (1.25 * LARGE_FRAME * 1e9 / perSecond);
  }

  /** The least gap of a router without relays, which need not wait for more than a large frame. */
  static double gapNanos(int ticks, double searchesPerSecond) {
    return Math.min((ticks - 1.0) * Tick.NANOS, LARGE_FRAME * 1e9 / searchesPerSecond);
  }

  /** Notes that the servers now take that long over a frame. */
  synchronized void need(long frameNanos) {
    int needed = Integer.highestOneBit(Math.clamp(frameNanos / nanosPerTick, 1, LONGEST));
    if (needed >= ticks()) {
      ticks = needed;
      neededAtNanos = clock.nowNanos();
    }
  }

  synchronized int ticks() {
    return clock.nowNanos() - neededAtNanos < HELD_FRAMES * Tick.NANOS * ticks ? ticks : 1;
  }
}
