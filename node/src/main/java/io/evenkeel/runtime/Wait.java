package io.evenkeel.runtime;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Polling, for conditions in other processes. */
public final class Wait {
  private static final Duration PAUSE = Duration.ofMillis(25);

  private Wait() {}

  /** Returns whether the condition came true in time. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      sleep(PAUSE);
    }
    return true;
  }

  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("Interrupted.", e);
    }
  }
}
