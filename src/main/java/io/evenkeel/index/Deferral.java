package io.evenkeel.index;

import java.time.Duration;

/**
 * Decides when refreshing can wait for the next search, which makes for fewer and larger segments.
 * Both indexes can during a load that nobody searches, and the standby index can while nobody is
 * being covered. Searches call {@link #searched}, and the indexer's thread the rest.
 */
final class Deferral {
  private static final int HEAVY_CHANGES = 400;
  private static final long HEAVY_WITHIN_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long LONG_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long UNSEARCHED_NANOS = Duration.ofSeconds(30).toNanos();

  /** Term statistics are read from the last refresh, so that should not grow too old. */
  private static final long LONGEST_NANOS = Duration.ofMinutes(2).toNanos();

  private static final long UNCOVERED_NANOS = Duration.ofSeconds(10).toNanos();

  /** The first cover waits for these writes to be flushed, and for no more. */
  private static final int MOST_STANDBY_WRITES = 200;

  private static final long LONGEST_STANDBY_NANOS = Duration.ofSeconds(6).toNanos();

  private volatile long searchedNanos;
  private volatile long coveredNanos;
  private long standbyRefreshedNanos;
  private long heavySinceNanos;
  private long lastHeavyNanos;
  private long refreshedNanos;
  private int changes;

  Deferral(long nowNanos) {
    searchedNanos = nowNanos - UNSEARCHED_NANOS;
    coveredNanos = nowNanos - UNCOVERED_NANOS;
    standbyRefreshedNanos = nowNanos - LONGEST_STANDBY_NANOS;
    lastHeavyNanos = nowNanos - HEAVY_WITHIN_NANOS;
  }

  void searched(boolean cover, long nowNanos) {
    searchedNanos = nowNanos;
    if (cover) {
      coveredNanos = nowNanos;
    }
  }

  void indexed(int count, long nowNanos) {
    changes += count;
    if (changes >= HEAVY_CHANGES) {
      changes = 0;
      heavySinceNanos = isHeavy(nowNanos) ? heavySinceNanos : nowNanos;
      lastHeavyNanos = nowNanos;
    }
  }

  void published(Deferred deferred, long nowNanos) {
    refreshedNanos = deferred == Deferred.BOTH ? refreshedNanos : nowNanos;
    standbyRefreshedNanos = deferred == Deferred.NEITHER ? nowNanos : standbyRefreshedNanos;
  }

  /** What can wait, when the standby index has had that many writes since its last refresh. */
  Deferred allowed(int standbyWrites, long nowNanos) {
    if (isUnsearchedLoad(nowNanos) && nowNanos - refreshedNanos < LONGEST_NANOS) {
      return Deferred.BOTH;
    }
    boolean canWait =
        standbyWrites > 0
            && standbyWrites < MOST_STANDBY_WRITES
            && !isCovering(nowNanos)
            && nowNanos - standbyRefreshedNanos < LONGEST_STANDBY_NANOS;
    return canWait ? Deferred.STANDBY : Deferred.NEITHER;
  }

  boolean isCovering(long nowNanos) {
    return nowNanos - coveredNanos < UNCOVERED_NANOS;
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
