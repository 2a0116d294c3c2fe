package io.evenkeel.fanout;

import java.time.Duration;

/**
 * When the next frames may leave. Most of a small frame's cost is waking every server, and frames
 * that left at once would shrink until that had used up all spare CPU. So the more searches arrive,
 * the further apart frames leave. While no search overlaps another, none waits.
 */
final class Pace {
  /** Each search of the last window adds this to the gap: 1 ms for every 200 a second. */
  private static final long GAP_NANOS_PER_SEARCH = 50_000;

  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** The gap grows to this many times its least. */
  private static final int MOST_GAP_FACTOR = 3;

  private final long leastGapNanos;
  private double recentSearches;
  private long sentAtNanos;
  private long overlappedAtNanos;

  Pace(Duration leastGap, long nowNanos) {
    leastGapNanos = leastGap.toNanos();
    sentAtNanos = nowNanos;
    overlappedAtNanos = nowNanos - WINDOW_NANOS;
  }

  long waitNanos(long nowNanos, boolean framesAreOut) {
    if (framesAreOut) {
      overlappedAtNanos = nowNanos;
    } else if (nowNanos - overlappedAtNanos >= WINDOW_NANOS) {
      return 0;
    }
    long wantedNanos = (long) (recentSearches * GAP_NANOS_PER_SEARCH);
    long gapNanos = Math.clamp(wantedNanos, leastGapNanos, MOST_GAP_FACTOR * leastGapNanos);
    return Math.max(0, gapNanos - (nowNanos - sentAtNanos));
  }

  void sent(long nowNanos, int searches) {
    double windows = (double) (nowNanos - sentAtNanos) / WINDOW_NANOS;
    recentSearches = recentSearches * Math.exp(-windows) + searches;
    sentAtNanos = nowNanos;
    overlappedAtNanos = searches > 1 ? nowNanos : overlappedAtNanos;
  }
}
