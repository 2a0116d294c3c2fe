package io.evenkeel.backup;

import java.time.Duration;

/**
 * How long a job has been held up since it last finished a part. A try that ran long before it
 * failed was mostly at work, so it counts for little. Thread-safe.
 */
final class Holdup {
  private static final long MOST_NANOS_OF_A_TRY = Duration.ofSeconds(15).toNanos();

  private boolean held;
  private long failedNanos;
  private long waitedNanos;

  /** Notes a failure, and returns the time so far. */
  synchronized Duration failed(long nowNanos) {
    waitedNanos = held ? waitedNanos + Math.min(nowNanos - failedNanos, MOST_NANOS_OF_A_TRY) : 0;
    failedNanos = nowNanos;
    held = true;
    return Duration.ofNanos(waitedNanos);
  }

  synchronized void end() {
    held = false;
  }
}
