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

  /** Fewer frames than this, such as a spare's drills, find cold caches on any machine. */
  private static final int LEAST_FRAMES_A_SECOND = 20;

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
    return count < LEAST_FRAMES_A_SECOND ? 0 : (long) (nanos.perSecond(now) / count);
  }
}
