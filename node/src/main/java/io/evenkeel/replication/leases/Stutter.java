package io.evenkeel.replication.leases;

import io.evenkeel.replication.Timing;
import java.util.ArrayDeque;

/**
 * Notices a peer whose answers keep stopping and starting again, as they do when it is starved of
 * CPU. A freeze makes one gap, and a queue makes none.
 *
 * <p>Such a peer has one allowance of patience for all its gaps, so that one which keeps freezing
 * cannot hold its groups up for good.
 */
final class Stutter {
  private static final long GAP = 2 * Timing.HEARTBEAT + 2 * Timing.TICK.toNanos();
  private static final int GAPS = 3;
  private static final long WINDOW = 20 * Timing.SECOND;

  /** The allowance is whole again once none of it has been needed for this long. */
  private static final long RENEWAL = 60 * Timing.SECOND;

  private final ArrayDeque<Long> gapEndsNanos = new ArrayDeque<>(GAPS);
  private long answeredNanos;
  private long allowanceNanos = Timing.MOST_PATIENCE;
  private long spentAtNanos;

  Stutter(long nowNanos) {
    answeredNanos = nowNanos;
    spentAtNanos = nowNanos;
  }

  /**
   * Notes a new answer.
   *
   * @param toleratedNanos the gap that any peer may have now, which spends none of the allowance
   */
  void answered(long nowNanos, long toleratedNanos) {
    long gap = nowNanos - answeredNanos;
    if (gap > toleratedNanos) {
      allowanceNanos = Math.max(0, allowanceNanos - (gap - toleratedNanos));
      spentAtNanos = nowNanos;
    } else if (nowNanos - spentAtNanos > RENEWAL) {
      allowanceNanos = Timing.MOST_PATIENCE;
    }
    if (gap > GAP) {
      if (gapEndsNanos.size() == GAPS) {
        gapEndsNanos.removeFirst();
      }
      gapEndsNanos.add(nowNanos);
    }
    answeredNanos = nowNanos;
  }

  /** What is left of the allowance, if it was stuttering at its last answer. */
  long patienceNanos() {
    return goesOn() ? allowanceNanos : 0;
  }

  private boolean goesOn() {
    return gapEndsNanos.size() == GAPS
        && answeredNanos - gapEndsNanos.getFirst() < WINDOW
        && answeredNanos - gapEndsNanos.getLast() < Patience.CALM;
  }
}
