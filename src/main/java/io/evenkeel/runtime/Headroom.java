package io.evenkeel.runtime;

import java.time.Duration;

/**
 * The part of its full pace at which work that can wait should run on this machine.
 *
 * <p>A timer that fires late has waited for a core, as searches, writes and heartbeats then do too,
 * whichever process is using it. So the part falls with each late timer and creeps up with each
 * punctual one, and comes to rest where one in six is late. One thread reports, and any may read.
 */
public final class Headroom {
  /** The part never falls below this, so all work ends. */
  public static final float LEAST = 1 / 16f;

  /**
   * An idle core starts a thread in a twentieth of this. A search waits for one about six times.
   */
  private static final long LATE_NANOS = Duration.ofMillis(2).toNanos();

  private static final float FALL = 0.9f;
  private static final float RISE = 1.02f;

  private volatile float part = 1;

  /** Notes how long after its time a timer ran. The steps suit about twenty calls a second. */
  public void timerRan(long lateNanos) {
    part = Math.clamp(part * (lateNanos > LATE_NANOS ? FALL : RISE), LEAST, 1);
  }

  /** From {@link #LEAST} to 1. */
  public float part() {
    return part;
  }
}
