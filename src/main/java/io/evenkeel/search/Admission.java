package io.evenkeel.search;

import java.time.Duration;

/**
 * Decides which of a lane's searches to shed. A burst may queue, because it drains. A queue that
 * has stood for a while, or holds half a second of work, only adds delay, so it is then cut to what
 * the cluster finishes in a tenth of a second. Thread-safe.
 *
 * <p>The queue is judged by its mean length, not its least: answers come a frame at a time, so even
 * a standing queue is short for a moment.
 *
 * <p>Searches with a short timeout never make a long queue, since they leave it by timing out, and
 * in overload all of them would. So while many time out, a search is let in only if the queue ahead
 * of it would be finished well within its timeout.
 */
final class Admission {
  private static final int BURST_LIMIT = 4096;
  private static final int LEAST_LIMIT = 200;
  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();
  private static final int WINDOWS_PER_QUEUE = 5;

  /** How many windows a queue must stand for. The backlog after a failure drains in less. */
  private static final int STANDING_WINDOWS = 5;

  /** How many windows must be calm before bursts are allowed again. */
  private static final int CALM_WINDOWS = 4;

  /**
   * A window is calm if it sheds less than one search in so many. Where searches take most of 100
   * ms anyway, ordinary bursts touch the tight limit, and it would otherwise never be lifted.
   */
  private static final int ARRIVALS_PER_SHED = 10;

  /** Many time out if more do than one for this many that finish. */
  private static final int FINISHED_PER_TIMEOUT = 10;

  /** The part of its timeout that a search may be expected to take, and the least limit then. */
  private static final double USABLE_TIMEOUT = 0.6;

  private static final int LEAST_TIMED_LIMIT = 64;

  private int running;
  private int limit = BURST_LIMIT;
  private int calmWindows = CALM_WINDOWS;
  private int standingWindows;
  private boolean heedsTimeouts;
  private int lastFinished;

  private long windowStartNanos;
  private int arrivals;
  private long runningAtArrivals;
  private int finished;
  private int timedOut;
  private int shed;
  private boolean shedForTimeout;

  Admission(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Sheds a search if there is no room whatever it asks for, which saves parsing it. */
  synchronized boolean shedsAny(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos);
    }
    if (running < limit) {
      return false;
    }
    noteArrival();
    shed++;
    if (limit == BURST_LIMIT) {
      // A burst that fills the whole queue is overload, and there is no need to wait and see.
      calmWindows = 0;
      limit = tightLimit(lastFinished);
    }
    return true;
  }

  synchronized boolean tryEnter(long nowNanos, long timeoutNanos) {
    if (shedsAny(nowNanos)) {
      return false;
    }
    noteArrival();
    double inTime = lastFinished * USABLE_TIMEOUT * timeoutNanos / WINDOW_NANOS;
    if (heedsTimeouts && running >= Math.max(LEAST_TIMED_LIMIT, inTime)) {
      shedForTimeout = true;
      return false;
    }
    running++;
    return true;
  }

  synchronized void leave(boolean byTimeout) {
    running--;
    finished += byTimeout ? 0 : 1;
    timedOut += byTimeout ? 1 : 0;
  }

  private static int tightLimit(int finishedInAWindow) {
    return Math.clamp(finishedInAWindow / WINDOWS_PER_QUEUE, LEAST_LIMIT, BURST_LIMIT);
  }

  private void noteArrival() {
    arrivals++;
    runningAtArrivals += running;
  }

  private void endWindow(long nowNanos) {
    int tight = tightLimit(finished);
    standingWindows = runningAtArrivals > (long) tight * arrivals ? standingWindows + 1 : 0;
    boolean tooLong = running > WINDOWS_PER_QUEUE * tight;
    boolean standing = running > tight && standingWindows >= (tooLong ? 1 : STANDING_WINDOWS);
    long windows = (nowNanos - windowStartNanos) / WINDOW_NANOS;
    boolean shedMany = shed * ARRIVALS_PER_SHED > arrivals;
    if (standing || (shedMany && calmWindows < CALM_WINDOWS && windows == 1)) {
      calmWindows = 0;
    } else {
      calmWindows = (int) Math.min(CALM_WINDOWS, calmWindows + windows);
    }
    limit = calmWindows < CALM_WINDOWS ? tight : BURST_LIMIT;
    heedsTimeouts = windows == 1 && (shedForTimeout || timedOut * FINISHED_PER_TIMEOUT > finished);
    lastFinished = finished;
    windowStartNanos = nowNanos;
    arrivals = 0;
    runningAtArrivals = 0;
    finished = 0;
    timedOut = 0;
    shed = 0;
    shedForTimeout = false;
  }
}
