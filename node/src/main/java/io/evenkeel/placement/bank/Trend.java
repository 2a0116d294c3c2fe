package io.evenkeel.placement.bank;

import java.time.Duration;

/** Tells a load and a mass delete from ordinary writes, by how fast an index's counts change. */
final class Trend {
  private static final double PART = 0.01;
  private static final long WITHIN_NANOS = Duration.ofSeconds(2).toNanos();

  private long mark;
  private long markedAtNanos;
  private int direction;
  private int markedServers;

  /**
   * Takes a measure of so many servers' counts, which is in step with their number of listings. A
   * server that comes or goes is no load or delete.
   */
  void see(long total, int servers, long nowNanos) {
    if (servers != markedServers) {
      markedServers = servers;
      mark = total;
    }
    boolean moved = (double) Math.abs(total - mark) > PART * (double) mark;
    if (moved || nowNanos - markedAtNanos > WITHIN_NANOS) {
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
