package io.evenkeel.tools.bench;

import java.util.SplittableRandom;

/**
 * When one process runs and when it stands still. The figures are fitted to 48 shared virtual
 * machines at 30% load: see journal/uneven-bench.md.
 */
final class Stalls {
  private static final double STALLS_PER_SECOND = 10;
  private static final double SHORTEST_STALL_NANOS = 5e6;
  private static final double LONGEST_STALL_NANOS = 100e6;
  private static final double STALL_EXPONENT = 2.5;

  /** A slow process runs this long at a time. Shorter turns would cost it much CPU in signals. */
  private static final long TURN_NANOS = 2_000_000;

  /** A time of running, and the stop that follows it. */
  record Beat(long runNanos, long stopNanos) {}

  private final SplittableRandom random;
  private final double slowness;
  private long untilStallNanos;

  /**
   * @param slowness how many times as long its work is to take, before any stalls
   */
  Stalls(boolean stalls, double slowness, long seed) {
    this.slowness = slowness;
    random = new SplittableRandom(seed);
    untilStallNanos = stalls ? gapNanos() : Long.MAX_VALUE;
  }

  Beat next() {
    long run = slowness > 1 ? TURN_NANOS : untilStallNanos;
    long stop = (long) (run * (slowness - 1));
    untilStallNanos -= run + stop;
    if (untilStallNanos <= 0) {
      untilStallNanos = gapNanos();
      double pareto = Math.exp(random.nextExponential() / STALL_EXPONENT);
      stop += (long) Math.min(LONGEST_STALL_NANOS, SHORTEST_STALL_NANOS * pareto);
    }
    return new Beat(run, stop);
  }

  private long gapNanos() {
    return (long) (random.nextExponential() / STALLS_PER_SECOND * Waits.SECOND_NANOS);
  }
}
