package io.evenkeel.placement.steering;

import java.time.Duration;

/**
 * Tells whether new listings come so fast that they make room for a word sooner than moves would.
 */
public final class Influx {
  /** That is so while the listings grow by this part within a few seconds. */
  private static final double PART = 0.005;

  private double grownTo = Double.POSITIVE_INFINITY;
  private boolean fast;
  private long grownAtNanos;

  /** Takes the number of listings now. */
  public boolean isFast(double listings, Duration within, long nowNanos) {
    if (listings > (1 + PART) * grownTo) {
      grownTo = listings;
      grownAtNanos = nowNanos;
      fast = true;
    }
    grownTo = Math.min(grownTo, listings);
    fast &= nowNanos - grownAtNanos < within.toNanos();
    return fast;
  }
}
