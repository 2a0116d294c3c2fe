package io.evenkeel.fanout;

import java.time.Duration;

/** How one server has done for a fan-out. Other threads may read stale figures. */
final class Peer {
  /** A server's usual time is a moving average over about this many frames. */
  private static final int FRAMES_AVERAGED = 16;

  /** Its rest rises by this with each overdue answer, and falls as much in 30 punctual ones. */
  private static final double REST_STEP = 0.1;

  private static final long OVERDUE_REMEMBERED_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LOAD_REMEMBERED_NANOS = Duration.ofSeconds(1).toNanos();

  /** A slow server that owes this many overdue answers sits out all that it may. */
  private static final int OWED_FOR_FULL_REST = 3;

  long asked;
  long overdue;
  long covered;

  /** How many overdue requests it has yet to answer. */
  int owed;

  double usualNanos;

  /** It settles where the server is no longer overdue. */
  private double rest;

  /** The part of its recent answers that came well after their frame's median. */
  private double behind;

  /** How many of its last answers all did, which shows a lasting change sooner. */
  private int behindInARow;

  private Load load = Load.UNKNOWN;
  private long loadAtNanos;
  private long overdueAtNanos;
  private double framesOwed;

  /**
   * A cover costs a server less if it has a request of this frame already, and less again if that
   * has a cover. For each, it counts as a third quicker.
   */
  int usualMillis(boolean isAsked, boolean isCovering) {
    return (int) (usualNanos / 1e6 / (isAsked ? 1.5 : 1) / (isCovering ? 1.5 : 1));
  }

  /** Any server stalls now and then, and resting one that is mostly quick would gain nothing. */
  void answered(long tookNanos, long medianNanos, boolean wasOverdue) {
    usualNanos += (tookNanos - usualNanos) / FRAMES_AVERAGED;
    boolean isBehind = medianNanos >= 0 && tookNanos > 1.25 * medianNanos;
    behind += ((isBehind ? 1 : 0) - behind) / FRAMES_AVERAGED;
    behindInARow = isBehind ? Math.min(behindInARow + 1, FRAMES_AVERAGED) : 0;

    double step = wasOverdue && isMostlyBehind() ? REST_STEP : -REST_STEP / 30;
    rest = Math.clamp(rest + step, 0, Relief.MOST_REST);
  }

  void becameOverdue(long nowNanos) {
    overdue++;
    owed++;
    overdueAtNanos = nowNanos;
  }

  boolean isMostlyBehind() {
    return behind > 2 / 3.0 || behindInARow >= FRAMES_AVERAGED / 2;
  }

  /**
   * The part of all frames that it should sit out for being overdue again and again, or to work off
   * its queue.
   */
  double restForLateness(long nowNanos) {
    if (nowNanos - overdueAtNanos >= OVERDUE_REMEMBERED_NANOS) {
      return 0;
    }
    double toCatchUp = behindInARow >= FRAMES_AVERAGED / 4 ? (double) owed / OWED_FOR_FULL_REST : 0;
    return Math.min(Relief.MOST_REST, Math.max(toCatchUp, rest > 2 * REST_STEP ? rest : 0));
  }

  void heard(Load newest, long nowNanos) {
    load = newest;
    loadAtNanos = nowNanos;
  }

  /** What it has lately said of itself, if anything. */
  Load load(long nowNanos) {
    return nowNanos - loadAtNanos < LOAD_REMEMBERED_NANOS ? load : Load.UNKNOWN;
  }

  /** Whether it sits out the next frame, so as to sit out that part of them at even intervals. */
  boolean sitsOut(double part) {
    framesOwed += part;
    boolean due = framesOwed >= 1;
    framesOwed -= due ? 1 : 0;
    return due;
  }
}
