package io.evenkeel.http;

import java.time.Duration;

/** How many threads to use: more as soon as they are busy, and fewer only after a lull. */
final class Staffing {
  static final Duration PERIOD = Duration.ofMillis(100);

  /** The part of its time that a thread may be busy. Beyond it, its passes begin to run late. */
  private static final double BUSIEST = 0.9;

  /**
   * A thread is given up if the rest would have been no busier than this for that many periods.
   * They will be less so, since fewer threads do the same work in less time.
   */
  private static final double EASY = 0.8;

  private static final int EASY_PERIODS = 20;

  /** The load is a moving average, so that one pause of the process changes nothing. */
  private static final int PERIODS_AVERAGED = 3;

  private final int most;
  private volatile int inUse = 1;
  private double load;
  private int easyPeriods;

  Staffing(int most) {
    this.most = most;
  }

  /** Any thread may ask. */
  int inUse() {
    return inUse;
  }

  /** Takes in how many threads were busy, on average, in the last period. For one thread. */
  void review(double busyThreads) {
    int now = inUse;
    load += (busyThreads - load) / PERIODS_AVERAGED;
    easyPeriods = load < EASY * (now - 1) ? easyPeriods + 1 : 0;
    if (load > BUSIEST * now) {
      inUse = Math.min(most, now + 1);
    } else if (easyPeriods == EASY_PERIODS) {
      inUse = now - 1;
      easyPeriods = 0;
    }
  }
}
