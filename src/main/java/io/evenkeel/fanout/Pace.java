package io.evenkeel.fanout;

import java.time.Duration;

/**
 * When the next frame may leave. See journal/frame-pacing.md.
 *
 * <p>Much of a small frame's cost is waking every server, and frames that left at once would shrink
 * until that had used up all spare CPU. So they leave a gap apart, which follows the servers' load
 * and never their latency: a longer gap makes slower frames. Where there are relays, all routers
 * send on one tick instead, so that a server gets their searches in one frame. While no search
 * overlaps another, none waits.
 *
 * <p>Only a few frames are out that most servers have yet to answer, so searches queue at the
 * asker, where they make larger frames and can be dropped. One stalled server holds nothing up.
 */
final class Pace {
  /** How far apart the frames of all askers together reach a busy server. */
  static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

  /** How long before a root's or relay's tick its askers send, so that their frames are there. */
  private static final long LEAD_NANOS = Long.getLong("x.lead", 5000) * 1000;

  /** About twice what a request and its reply cost the asker, whose time counts too. */
  private static final long GAP_PER_REQUEST_NANOS = 150_000;

  private static final long LONGEST_GAP_NANOS = 5 * TICK_NANOS;

  /** Nor is a gap longer than this part of the time that searches are willing to wait. */
  private static final int GAPS_PER_WAIT = 5;

  private static final long OVERLAP_REMEMBERED_NANOS = Duration.ofMillis(100).toNanos();

  /** After this, one more frame may leave, as the messages of those that are out may be lost. */
  private static final long STALLED_NANOS = Duration.ofMillis(250).toNanos();

  /** A frame that has left. */
  final class Flight {
    private final long number = ++sent;

    /** Servers take frames in turn, so this also shows that no earlier frame is in their queues. */
    void mostAnswered() {
      passed = Math.max(passed, number);
    }

    /** Whether most servers have answered a later frame. */
    boolean isOvertaken() {
      return passed > number;
    }
  }

  private final Lane lane;
  private long sent;
  private long passed;
  private long longestNanos;
  private long sentAtNanos;
  private long overlappedAtNanos;

  Pace(Lane lane, long nowNanos) {
    this.lane = lane;
    sentAtNanos = nowNanos;
    overlappedAtNanos = nowNanos - OVERLAP_REMEMBERED_NANOS;
  }

  /** The wait of a router that asks that many servers itself, as the other routers do. */
  long untilGapEnds(long nowNanos, Load load, int servers) {
    int routers = load.others().routers() + 1;
    double byLoad = Math.min(1.0, load.busyThreads()) * TICK_NANOS * routers;
    long gapNanos = Math.max((long) byLoad, servers * GAP_PER_REQUEST_NANOS);
    return Math.max(0, sentAtNanos + Math.min(gapNanos, longestNanos) - nowNanos);
  }

  /** The wait of a node whose frames have that many roots and relays to pass. */
  long untilTick(long sharedNanos, int tiers) {
    return Math.min(Math.floorMod(-sharedNanos - tiers * LEAD_NANOS, TICK_NANOS), longestNanos);
  }

  boolean hasRoom(long nowNanos) {
    return sent - passed < lane.window || nowNanos - sentAtNanos >= STALLED_NANOS;
  }

  /** Whether searches have lately overlapped, counting one that waits now. */
  boolean isBusy(long nowNanos) {
    overlappedAtNanos = sent > passed ? nowNanos : overlappedAtNanos;
    return nowNanos - overlappedAtNanos < OVERLAP_REMEMBERED_NANOS;
  }

  /** Notes a frame whose searches will wait that long. */
  Flight sent(long nowNanos, int searches, long waitNanos) {
    longestNanos = Math.min(LONGEST_GAP_NANOS, waitNanos / GAPS_PER_WAIT);
    sentAtNanos = nowNanos;
    overlappedAtNanos = searches > 1 ? nowNanos : overlappedAtNanos;
    return new Flight();
  }
}
