package io.evenkeel.http;

import io.evenkeel.runtime.Clock;
import java.time.Duration;

/**
 * Whether an I/O thread has kept up with its sockets. After a stall, a connection looks open until
 * the thread has read the close that waits in it, perhaps behind a whole request. That thread
 * ticks, and any may ask.
 */
final class IoStallWatch {
  static final Duration TICK = Duration.ofMillis(100);

  private static final long STALL_NANOS = 5 * TICK.toNanos();

  /** How long after a stall the thread may still be reading requests that came during it. */
  private static final long BACKLOG_NANOS = Duration.ofSeconds(5).toNanos();

  private final Clock clock;
  private volatile long tickNanos;
  private volatile long resumedNanos;

  IoStallWatch(Clock clock) {
    this.clock = clock;
    tickNanos = clock.nowNanos();
    resumedNanos = tickNanos - BACKLOG_NANOS;
  }

  long nowNanos() {
    return clock.nowNanos();
  }

  void tick() {
    long now = clock.nowNanos();
    if (now - tickNanos > STALL_NANOS) {
      resumedNanos = now;
    }
    tickNanos = now;
  }

  /** Whether a request that it read at that time is new, and did not wait out a stall either. */
  boolean isFresh(long readNanos) {
    return clock.nowNanos() - readNanos <= STALL_NANOS && readNanos - resumedNanos >= BACKLOG_NANOS;
  }

  /** Whether the thread would have seen a close behind a request that it had read at that time. */
  boolean isCurrentFor(long readNanos) {
    long tick = tickNanos;
    long resumed = resumedNanos;
    // With a whole tick in between, it has been over the sockets since.
    boolean lookedAgain = Math.min(tick - readNanos, tick - resumed) > TICK.toNanos();
    return clock.nowNanos() - tick <= STALL_NANOS
        && (readNanos - resumed >= BACKLOG_NANOS || lookedAgain);
  }
}
