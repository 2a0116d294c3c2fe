package io.evenkeel.replication.leases;

import io.evenkeel.replication.Timing;
import java.util.ArrayDeque;

/**
 * Notices a peer whose answers keep stopping and starting again, as they do when it is starved of
 * CPU. A freeze makes one gap, and a queue makes none.
 */
final class Stutter {
  private static final long GAP = 2 * Timing.HEARTBEAT + 2 * Timing.TICK.toNanos();
  private static final int GAPS = 3;
  private static final long WINDOW = 20 * Timing.SECOND;

  private final ArrayDeque<Long> gapEndsNanos = new ArrayDeque<>(GAPS);
  private long answeredNanos;

  Stutter(long nowNanos) {
    answeredNanos = nowNanos;
  }

  void answered(long nowNanos) {
    if (nowNanos - answeredNanos > GAP) {
      if (gapEndsNanos.size() == GAPS) {
        gapEndsNanos.removeFirst();
      }
      gapEndsNanos.add(nowNanos);
    }
    answeredNanos = nowNanos;
  }

  /** As of its last answer. */
  boolean goesOn() {
    return gapEndsNanos.size() == GAPS
        && answeredNanos - gapEndsNanos.getFirst() < WINDOW
        && answeredNanos - gapEndsNanos.getLast() < Patience.CALM;
  }
}
