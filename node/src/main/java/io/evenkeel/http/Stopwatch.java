package io.evenkeel.http;

import java.time.Duration;

/** How long a connection has been waiting for one thing. For one thread. */
final class Stopwatch {
  private boolean running;
  private long startNanos;

  /** Starts, unless it is running already. */
  void start() {
    if (!running) {
      running = true;
      startNanos = System.nanoTime();
    }
  }

  void reset() {
    running = false;
  }

  void runWhile(boolean waiting) {
    if (waiting) {
      start();
    } else {
      reset();
    }
  }

  boolean isRunning() {
    return running;
  }

  boolean exceeds(Duration limit) {
    return running && System.nanoTime() - startNanos > limit.toNanos();
  }
}
