package io.evenkeel.index;

import java.time.Duration;

/**
 * Decides when refreshing can wait for the next search. That is during a load that nobody searches,
 * where it makes for fewer and larger segments. Searches call {@link #searched}, and the indexer's
 * thread the rest.
 */
final class Deferral {
  private static final int HEAVY_CHANGES = 400;
  private static final long HEAVY_WITHIN_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long LONG_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long UNSEARCHED_NANOS = Duration.ofSeconds(30).toNanos();

  /** Term statistics are read from the last refresh, so that should not grow too old. */
  private static final long LONGEST_NANOS = Duration.ofMinutes(2).toNanos();

  private volatile long searchedNanos;
  private long heavySinceNanos;
  private long lastHeavyNanos;
  private long refreshedNanos;
  private int changes;

  Deferral(long nowNanos) {
    searchedNanos = nowNanos - UNSEARCHED_NANOS;
    lastHeavyNanos = nowNanos - HEAVY_WITHIN_NANOS;
  }

  void searched(long nowNanos) {
    searchedNanos = nowNanos;
  }

  void indexed(int count, long nowNanos) {
    changes += count;
    if (changes >= HEAVY_CHANGES) {
      changes = 0;
      heavySinceNanos = isHeavy(nowNanos) ? heavySinceNanos : nowNanos;
      lastHeavyNanos = nowNanos;
    }
  }

  void refreshed(long nowNanos) {
    refreshedNanos = nowNanos;
  }

  boolean allowed(long nowNanos) {
    return isUnsearchedLoad(nowNanos) && nowNanos - refreshedNanos < LONGEST_NANOS;
  }

  boolean isUnsearchedLoad(long nowNanos) {
    return isHeavy(nowNanos)
        && nowNanos - heavySinceNanos >= LONG_NANOS
        && nowNanos - searchedNanos >= UNSEARCHED_NANOS;
  }

  private boolean isHeavy(long nowNanos) {
    return nowNanos - lastHeavyNanos < HEAVY_WITHIN_NANOS;
  }
}
