package io.evenkeel.placement;

import com.carrotsearch.hppc.LongIntHashMap;
import java.time.Duration;

/**
 * The words that a leader's writes keep adding and that are not steered yet. No count of them is
 * reported, so they must not get near being tracked before a census has brought them in.
 */
final class Newcomers {
  /** A word in this share of writes is certain to be admitted as a riser. */
  private static final double RISING_SHARE = 0.02;

  /** The part of a tracked word's least mean that an unsteered word may gain. */
  private static final float ALLOWED_PART = 0.25f;

  /** The count starts again after so many writes or so long, which bounds its memory. */
  private static final int MOST_WRITES = 2_000;

  private static final long SPAN_NANOS = Duration.ofSeconds(20).toNanos();

  private LongIntHashMap seen = new LongIntHashMap();
  private int writes;
  private long sinceNanos;

  /** Whether one of these unsteered words has gained all that it may. */
  boolean anyAtLimit(long[] words, float trackedFrom) {
    double allowed = Math.max(ALLOWED_PART * trackedFrom, RISING_SHARE * writes);
    for (long word : words) {
      if (seen.get(word) >= allowed) {
        return true;
      }
    }
    return false;
  }

  void note(long[] gained, long[] lost, long nowNanos) {
    if (writes >= MOST_WRITES || nowNanos - sinceNanos >= SPAN_NANOS) {
      seen = new LongIntHashMap();
      writes = 0;
      sinceNanos = nowNanos;
    }
    writes++;
    for (long word : gained) {
      seen.addTo(word, 1);
    }
    for (long word : lost) {
      if (seen.get(word) > 0) {
        seen.addTo(word, -1);
      }
    }
  }
}
