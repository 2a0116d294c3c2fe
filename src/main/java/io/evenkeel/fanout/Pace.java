package io.evenkeel.fanout;

import java.time.Duration;

/**
 * When the next frame may leave.
 *
 * <p>Only a few frames are out that most servers have yet to answer, so searches queue at the
 * asker, where they make larger frames and can be dropped. One stalled server holds nothing up.
 *
 * <p>Much of a small frame's cost is waking every server, and frames that left at once would shrink
 * until that had used up all spare CPU. So they leave twice as far apart as they take, which leaves
 * servers room for their other work and adds little to a quick search. While no search overlaps
 * another, none waits. The busier the servers and the more askers share them, the longer the gap.
 */
final class Pace {
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(15).toNanos();

  /** How far apart all askers' frames together reach a server that has no time to spare. */
  private static final double SERVERS_GAP_NANOS = 2.5e6;

  /** Nor is a gap longer than this part of the time that searches are willing to wait. */
  private static final int GAPS_PER_WAIT = 5;

  private static final long OVERLAP_REMEMBERED_NANOS = Duration.ofMillis(100).toNanos();

  /** After this, one more frame may leave, as the messages of those that are out may be lost. */
  private static final long STALLED_NANOS = Duration.ofMillis(250).toNanos();

  /** The usual gap is a moving average over about this many frames. */
  private static final int FRAMES_AVERAGED = 16;

  /** A frame that has left. */
  final class Flight {
    private final long number = ++sent;
    private final long leftAtNanos = sentAtNanos;

    /** Servers take frames in turn, so this also shows that no earlier frame is in their queues. */
    void mostAnswered(long nowNanos) {
      passed = Math.max(passed, number);
      long gap = Math.min(2 * (nowNanos - leftAtNanos), LONGEST_GAP_NANOS);
      gapNanos += (gap - gapNanos) / FRAMES_AVERAGED;
    }

    /** Whether most servers have answered a later frame. */
    boolean isOvertaken() {
      return passed > number;
    }
  }

  private final Lane lane;
  private long sent;
  private long passed;
  private long gapNanos;
  private long leastGapNanos;
  private long sentAtNanos;
  private long overlappedAtNanos;

  Pace(Lane lane, long nowNanos) {
    this.lane = lane;
    sentAtNanos = nowNanos;
    overlappedAtNanos = nowNanos - OVERLAP_REMEMBERED_NANOS;
  }

  boolean hasRoom(long nowNanos) {
    return sent - passed < lane.window || nowNanos - sentAtNanos >= STALLED_NANOS;
  }

  long waitNanos(long nowNanos) {
    if (sent > passed) {
      overlappedAtNanos = nowNanos;
    } else if (nowNanos - overlappedAtNanos >= OVERLAP_REMEMBERED_NANOS) {
      return 0;
    }
    return Math.max(0, Math.max(gapNanos, leastGapNanos) - (nowNanos - sentAtNanos));
  }

  Flight sent(long nowNanos, int searches, long waitNanos, Credit.Grant grant) {
    double busy = Math.min(1, grant.utilization());
    double turnNanos = Math.min(SERVERS_GAP_NANOS / grant.part(), lane.queue().toNanos() / 2.0);
    leastGapNanos = Math.min((long) (busy * busy * turnNanos), waitNanos / GAPS_PER_WAIT);
    gapNanos = Math.min(gapNanos, waitNanos / GAPS_PER_WAIT);
    sentAtNanos = nowNanos;
    overlappedAtNanos = searches > 1 ? nowNanos : overlappedAtNanos;
    return new Flight();
  }
}
