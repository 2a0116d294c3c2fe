package io.evenkeel.search;

import java.time.Duration;

/**
 * Decides which searches to shed. A burst may queue, because it drains. A queue that has stood for
 * a while only adds delay, so it is then cut to what the cluster finishes in a tenth of a second.
 * Thread-safe.
 */
final class Admission {
  private static final int BURST_LIMIT = 4096;
  private static final int LEAST_LIMIT = 200;
  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();
  private static final int WINDOWS_PER_QUEUE = 5;

  private int running;
  private int limit = BURST_LIMIT;
  private long windowStartNanos;
  private int fewestRunning;
  private int finished;
  private boolean shed;

  Admission(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  synchronized boolean tryEnter(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos);
    }
    if (running >= limit) {
      shed = true;
      return false;
    }
    running++;
    return true;
  }

  synchronized void leave() {
    running--;
    finished++;
    fewestRunning = Math.min(fewestRunning, running);
  }

  private void endWindow(long nowNanos) {
    int tight = Math.clamp(finished / WINDOWS_PER_QUEUE, LEAST_LIMIT, BURST_LIMIT);
    boolean stillShedding = shed && limit < BURST_LIMIT && fewestRunning > 0;
    limit = fewestRunning > tight || stillShedding ? tight : BURST_LIMIT;
    windowStartNanos = nowNanos;
    fewestRunning = running;
    finished = 0;
    shed = false;
  }
}
