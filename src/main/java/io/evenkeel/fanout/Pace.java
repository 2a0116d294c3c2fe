package io.evenkeel.fanout;

import java.time.Duration;

/**
 * When the next frames may leave. Most of a small frame's cost is waking every server, and frames
 * that left at once would shrink until that had used up all spare CPU. So the more searches arrive,
 * the further apart frames leave. A search that overlaps no other never waits.
 */
final class Pace {
  private static final long LEAST_GAP_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MOST_GAP_NANOS = Duration.ofMillis(12).toNanos();

  /** Each search of the last window adds this to the gap: 1 ms for every 200 a second. */
  private static final long GAP_NANOS_PER_SEARCH = 50_000;

  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  private double recentSearches;
  private long sentAtNanos;
  private int lastSent;

  long waitNanos(long nowNanos, boolean framesAreOut) {
    if (!framesAreOut && lastSent <= 1) {
      return 0;
    }
    long gapNanos =
        Math.clamp((long) (recentSearches * GAP_NANOS_PER_SEARCH), LEAST_GAP_NANOS, MOST_GAP_NANOS);
    return Math.clamp(gapNanos - (nowNanos - sentAtNanos), 0, gapNanos);
  }

  void sent(long nowNanos, int searches) {
    double age = Math.abs((double) (nowNanos - sentAtNanos)) / WINDOW_NANOS;
    recentSearches = recentSearches * Math.exp(-age) + searches;
    sentAtNanos = nowNanos;
    lastSent = searches;
  }
}
