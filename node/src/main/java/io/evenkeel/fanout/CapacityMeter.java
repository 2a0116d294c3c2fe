package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Rate;

/**
 * Measures a server's {@linkplain Load#capacity capacity} in one lane. Thread-safe.
 *
 * <p>A thread counts as busy from when there is a task for it, by the clock and not by its CPU
 * time. So whatever else takes the machine's cores lowers the capacity too.
 */
final class CapacityMeter {
  private final Clock clock;
  final int threads;
  private final Rate answered;
  private final Rate busySeconds;
  private final Rate latelyBusySeconds;
  private final double windowSeconds;
  private int tasks;
  private long changedAtNanos;

  CapacityMeter(Clock clock, Lane lane, int threads) {
    this.clock = clock;
    this.threads = threads;
    changedAtNanos = clock.nowNanos();
    answered = new Rate(lane.capacityWindow(), changedAtNanos);
    busySeconds = new Rate(lane.capacityWindow(), changedAtNanos);
    latelyBusySeconds = new Rate(lane.demandWindow(), changedAtNanos);
    windowSeconds = lane.capacityWindow().toNanos() / 1e9;
  }

  synchronized void queued() {
    changeTasks(1);
  }

  /** Notes that a thread has nothing more to do for what was queued. */
  synchronized void ended() {
    changeTasks(-1);
  }

  synchronized void answered(double searches) {
    changeTasks(0);
    answered.add(changedAtNanos, searches);
  }

  /**
   * At least one search counts as answered. After an idle spell all have faded, and one refused
   * frame would otherwise make the capacity nothing.
   */
  synchronized float capacity() {
    long now = clock.nowNanos();
    double busy = busySeconds.perSecond(now);
    double done = Math.max(answered.perSecond(now), 1 / windowSeconds);
    return busy > 0 ? (float) (done / busy) : Load.UNKNOWN.capacity();
  }

  synchronized int idleThreads() {
    return Math.max(0, threads - tasks);
  }

  /** This follows a change sooner than the capacity does. */
  synchronized float busyThreads() {
    return (float) latelyBusySeconds.perSecond(clock.nowNanos());
  }

  /** The start of a long stretch, such as a pause, has faded by its end, as the answers have. */
  private void changeTasks(int by) {
    long now = clock.nowNanos();
    double seconds =
        -windowSeconds * StrictMath.expm1((changedAtNanos - now) / 1e9 / windowSeconds);
    busySeconds.add(now, seconds * Math.min(tasks, threads) / threads);
    latelyBusySeconds.add(now, seconds * Math.min(tasks, threads));
    changedAtNanos = now;
    tasks += by;
  }
}
