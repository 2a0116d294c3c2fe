package io.evenkeel.statistics;

import io.evenkeel.statistics.Publisher.Size;
import java.time.Duration;

/**
 * When to count the terms again. That is kept rare, because it costs CPU and changes every plan.
 */
final class RecountSchedule {
  private static final Duration MAX_AGE = Duration.ofMinutes(10);

  /** Below this many listings a recount is so cheap that any change earns one. */
  private static final int SMALL_INDEX = 10_000;

  private static final double DRIFT_UNDER_WRITES = 0.05;
  private static final double DRIFT_AT_REST = 0.002;

  /** Under writes, recounts take at most one part in this many of the time. */
  private static final int REST_FACTOR = 10;

  private static final Duration LONGEST_REST = Duration.ofSeconds(30);

  private Size lastSeen = new Size(0, 0, true);
  private Size lastCounted = lastSeen;
  private long countedAtNanos;
  private long restUntilNanos;
  private boolean ofUnknownAge;

  /** Whether no count has been tried since the last was found wanting. */
  private boolean urgent;

  RecountSchedule(long nowNanos) {
    restUntilNanos = nowNanos;
  }

  /**
   * Judges the index's present size.
   *
   * @param whole whether every listing is in it. If not, a count would change scores for no cause
   *     but a server's absence, so it must have outgrown the last
   * @param asked whether a client has refreshed
   */
  boolean isDue(Size size, boolean whole, boolean asked, long nowNanos) {
    boolean atRest = asked || size.equals(lastSeen);
    lastSeen = size;
    double drift = Math.abs(size.listings() - lastCounted.listings()) / (size.listings() + 1.0);
    // Resting is for a load under way. Once it ends, the last count is not left standing.
    boolean rested = atRest || (whole && urgent) || nowNanos - restUntilNanos >= 0;
    return rested
        && !size.equals(lastCounted)
        && (whole
            ? size.listings() < SMALL_INDEX
                || ofUnknownAge
                || drift >= (atRest ? DRIFT_AT_REST : DRIFT_UNDER_WRITES)
                || nowNanos - countedAtNanos > MAX_AGE.toNanos()
            : hasOutgrown(size));
  }

  /** Whether the last count lacks most of these listings, so that even a partial one is better. */
  boolean hasOutgrown(Size size) {
    return size.listings() > 2 * lastCounted.listings();
  }

  /** For every recount, whether or not it gave counts. */
  void ended(long startNanos, long nowNanos) {
    countedAtNanos = nowNanos;
    urgent = false;
    restUntilNanos =
        nowNanos + Math.min(REST_FACTOR * (nowNanos - startNanos), LONGEST_REST.toNanos());
  }

  void counted(Size size) {
    lastCounted = size;
    ofUnknownAge = false;
  }

  /** Has the last count replaced as soon as every listing can be counted. */
  void mayBeOld() {
    ofUnknownAge = true;
    urgent = true;
  }
}
