package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Rate;
import java.time.Duration;

/**
 * What a router's own machine and links have lately added to each frame, as opposed to the time
 * that its peers took. Thread-safe.
 */
final class Lag {
  private static final Duration WINDOW = Duration.ofSeconds(3);

  /** One long pause says little about a machine. */
  private static final long LONGEST_NANOS = Duration.ofMillis(100).toNanos();

  private static final int LEAST_FRAMES_A_SECOND = 2;

  // Fewer frames than this, such as a spare's drills, find cold caches, and take so much longer.
  private static final int WARM_FRAMES_A_SECOND = 20;
  private static final double COLD_TIMES = 1.3;

  private final Clock clock;
  private final Rate frames;
  private final Rate nanos;

  Lag(Clock clock) {
    this.clock = clock;
    frames = new Rate(WINDOW, clock.nowNanos());
    nanos = new Rate(WINDOW, clock.nowNanos());
  }

  synchronized void add(long frameNanos) {
    long now = clock.nowNanos();
    frames.add(now, 1);
    nanos.add(now, (double) Math.min(frameNanos, LONGEST_NANOS));
  }

  /** The mean, or 0 if there have been too few frames to tell. */
  synchronized long nanos() {
    long now = clock.nowNanos();
    double count = frames.perSecond(now);
    double mean = nanos.perSecond(now) / count / (count < WARM_FRAMES_A_SECOND ? COLD_TIMES : 1);
    return count < LEAST_FRAMES_A_SECOND ? 0 : (long) mean;
  }
}
