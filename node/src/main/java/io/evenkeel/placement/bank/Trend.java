package io.evenkeel.placement.bank;

import java.time.Duration;

/** Tells a load and a mass delete from ordinary writes, by how fast an index's counts change. */
final class Trend {
  private static final double PART = 0.01;
  private static final long WITHIN_NANOS = Duration.ofSeconds(2).toNanos();

  private long mark = -1;
  private long markedAtNanos;
  private int direction;

  /** Takes a measure of all counts, which is in step with the number of listings. */
  void see(long total, long nowNanos) {
    boolean moved = mark >= 0 && (double) Math.abs(total - mark) > PART * (double) mark;
    if (moved || mark < 0 || nowNanos - markedAtNanos > WITHIN_NANOS) {
      direction = moved ? Long.signum(total - mark) : 0;
      mark = total;
      markedAtNanos = nowNanos;
    }
  }

  boolean isGrowing() {
    return direction > 0;
  }

  boolean isShrinking() {
    return direction < 0;
  }
}
