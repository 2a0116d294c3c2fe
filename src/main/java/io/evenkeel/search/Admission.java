package io.evenkeel.search;

import java.time.Duration;

/**
 * Decides which searches to shed. A burst may queue, because it drains. A queue that has stood for
 * a while, or holds half a second of work, only adds delay, so it is then cut to what the cluster
 * finishes in a tenth of a second. Thread-safe.
 *
 * <p>The queue is judged by its mean length, not its least: answers come a frame at a time, so even
 * a standing queue is short for a moment.
 */
final class Admission {
  private static final int BURST_LIMIT = 4096;
  private static final int LEAST_LIMIT = 200;
  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();
  private static final int WINDOWS_PER_QUEUE = 5;

  /**
   * How many windows a queue must stand for. Neighbours need about that long to warm to a cover.
   */
  private static final int STANDING_WINDOWS = 5;

  /** How many windows must shed nothing before bursts are allowed again. */
  private static final int CALM_WINDOWS = 4;

  private int running;
  private int limit = BURST_LIMIT;
  private int calmWindows = CALM_WINDOWS;
  private int standingWindows;
  private long windowStartNanos;
  private int arrivals;
  private long runningAtArrivals;
  private int finished;
  private boolean shed;

  Admission(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  synchronized boolean tryEnter(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos);
    }
    arrivals++;
    runningAtArrivals += running;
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
  }

  private void endWindow(long nowNanos) {
    int tight = Math.clamp(finished / WINDOWS_PER_QUEUE, LEAST_LIMIT, BURST_LIMIT);
    standingWindows = runningAtArrivals > (long) tight * arrivals ? standingWindows + 1 : 0;
    boolean tooLong = running > WINDOWS_PER_QUEUE * tight || running >= BURST_LIMIT;
    boolean standing = running > tight && standingWindows >= (tooLong ? 1 : STANDING_WINDOWS);
    long windows = (nowNanos - windowStartNanos) / WINDOW_NANOS;
    if (standing || (shed && calmWindows < CALM_WINDOWS && windows == 1)) {
      calmWindows = 0;
    } else {
      calmWindows = (int) Math.min(CALM_WINDOWS, calmWindows + windows);
    }
    limit = calmWindows < CALM_WINDOWS ? tight : BURST_LIMIT;
    windowStartNanos = nowNanos;
    arrivals = 0;
    runningAtArrivals = 0;
    finished = 0;
    shed = false;
  }
}
