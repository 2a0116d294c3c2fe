package io.evenkeel.tools.bench;

import io.evenkeel.runtime.CommandException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Sleeping on {@link System#nanoTime}. */
final class Waits {
  static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private Waits() {}

  static void until(long nanos) {
    for (long left = nanos - System.nanoTime(); left > 0; left = nanos - System.nanoTime()) {
      LockSupport.parkNanos(left);
      if (Thread.currentThread().isInterrupted()) {
        throw new CommandException("Interrupted.");
      }
    }
  }

  static void pause(Duration time) {
    until(System.nanoTime() + time.toNanos());
  }

  static double secondsSince(long nanos) {
    return (double) (System.nanoTime() - nanos) / SECOND_NANOS;
  }
}
