package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Rate;

/**
 * Measures a server's {@linkplain Load#capacity capacity} in one lane. Thread-safe.
 *
 * <p>A thread counts as busy from when there is a frame for it, by the clock and not by its CPU
 * time. So whatever else takes the machine's cores lowers the capacity too.
 */
final class CapacityMeter {
  private final Clock clock;
  private final int threads;
  private final Rate answered;
  private final Rate busySeconds;
  private int frames;
  private long changedAtNanos;

  CapacityMeter(Clock clock, Lane lane, int threads) {
    this.clock = clock;
    this.threads = threads;
    changedAtNanos = clock.nowNanos();
    answered = new Rate(lane.capacityWindow(), changedAtNanos);
    busySeconds = new Rate(lane.capacityWindow(), changedAtNanos);
  }

  synchronized void queued() {
    changeFrames(1);
  }

  /** Notes the end of a frame that was queued. One that was dropped has answered no searches. */
  synchronized void ended(int searches) {
    changeFrames(-1);
    answered.add(changedAtNanos, searches);
  }

  synchronized float capacity() {
    long now = clock.nowNanos();
    double busy = busySeconds.perSecond(now);
    double done = answered.perSecond(now);
    return busy > 0 && done > 0 ? (float) (done / busy) : Load.UNKNOWN.capacity();
  }

  private void changeFrames(int by) {
    long now = clock.nowNanos();
    busySeconds.add(now, (now - changedAtNanos) / 1e9 * Math.min(frames, threads) / threads);
    changedAtNanos = now;
    frames += by;
  }
}
