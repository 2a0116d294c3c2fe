package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Rate;

/**
 * Measures a server's {@linkplain Load#capacity capacity} in one lane. Thread-safe.
 *
 * <p>A thread counts as busy from when there is a task for it, by the clock and not by its CPU
 * time. So whatever else takes the machine's cores lowers the capacity too. Time in which frames
 * were only refused is left out, since it says nothing of how fast they would be searched.
 */
final class CapacityMeter {
  /** What rounding may leave of the time that is left out. */
  private static final double NEXT_TO_NO_TIME = 1e-12;

  private final Clock clock;
  final int threads;
  private final Rate answered;
  private final Rate busySeconds;

  /** The part of that since a frame last ended. */
  private final Rate unsettledSeconds;

  private final Rate latelyBusySeconds;
  private final double windowSeconds;
  private int tasks;
  private int runs;

  /** Whether any run has been under way since a frame last ended. */
  private boolean searched;

  private long changedAtNanos;

  CapacityMeter(Clock clock, Lane lane, int threads) {
    this.clock = clock;
    this.threads = threads;
    changedAtNanos = clock.nowNanos();
    answered = new Rate(lane.capacityWindow(), changedAtNanos);
    busySeconds = new Rate(lane.capacityWindow(), changedAtNanos);
    unsettledSeconds = new Rate(lane.capacityWindow(), changedAtNanos);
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

  synchronized void runBegan() {
    runs++;
    searched = true;
  }

  synchronized void runEnded() {
    runs--;
  }

  /** Notes the end of a frame, with 0 if it was refused or dropped. */
  synchronized void answered(double searches) {
    changeTasks(0);
    answered.add(changedAtNanos, searches);
    double unsettled = unsettledSeconds.perSecond(changedAtNanos) * windowSeconds;
    unsettledSeconds.add(changedAtNanos, -unsettled);
    if (searches == 0 && !searched) {
      busySeconds.add(changedAtNanos, -unsettled);
    }
    searched = runs > 0;
  }

  /**
   * At least one search counts as answered. After an idle spell all have faded, and one dropped
   * frame would otherwise make the capacity nothing.
   */
  synchronized float capacity() {
    long now = clock.nowNanos();
    double busy = busySeconds.perSecond(now);
    double done = Math.max(answered.perSecond(now), 1 / windowSeconds);
    return busy > NEXT_TO_NO_TIME ? (float) (done / busy) : Load.UNKNOWN.capacity();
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
    unsettledSeconds.add(now, seconds * Math.min(tasks, threads) / threads);
    latelyBusySeconds.add(now, seconds * Math.min(tasks, threads));
    changedAtNanos = now;
    tasks += by;
  }
}
