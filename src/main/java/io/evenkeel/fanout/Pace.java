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

  /**
   * By the roots and relays that its frames pass, how long before the relays' tick a node sends. A
   * frame that takes longer than that to arrive waits for the next tick.
   */
  private static final long[] LEAD_NANOS = {0, 7_000_000, 11_500_000};

  /** About twice what a request and its reply cost the asker, whose time counts too. */
  private static final long GAP_PER_REQUEST_NANOS = 150_000;

  private static final int TICKS_PER_DRILL = 32;

  private static final long LONGEST_GAP_NANOS = 5 * TICK_NANOS;

  /** Nor is a gap longer than this part of the time that searches are willing to wait. */
  private static final int GAPS_PER_WAIT = 5;

  private static final long OVERLAP_REMEMBERED_NANOS = Duration.ofMillis(100).toNanos();

  /** After this, one more frame may leave, as the messages of those that are out may be lost. */
  private static final long STALLED_NANOS = Duration.ofMillis(250).toNanos();

  /** A frame that has left. */
  final class Flight {
    final long tick;
    private final long number = ++sent;

    private Flight(long tick) {
      this.tick = tick;
    }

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
  private long drilledTick;
  private long sentTick;

  // Guarded by this.
  private long arrivalsTick;
  private int arrivals;
  private long dueTick;
  private long completedTick = Long.MIN_VALUE;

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
  synchronized long untilTick(long sharedNanos, int tiers) {
    long tick = nextTick(sharedNanos, tiers);
    tick += tick == completedTick ? 1 : 0;
    dueTick = tick;
    return Math.min(tick * TICK_NANOS - LEAD_NANOS[tiers] - sharedNanos, longestNanos);
  }

  /**
   * Notes a frame that has come to a relay, on any thread. If that makes one from each asker, the
   * relay sends now in the place of its next tick.
   */
  synchronized boolean completesTick(long sharedNanos, int tiers, long itsTick, int askers) {
    long tick = nextTick(sharedNanos, tiers);
    if (itsTick < tick) {
      return false; // Its asker's frame for this tick is still to come.
    }
    arrivals = tick == arrivalsTick ? arrivals + 1 : 1;
    arrivalsTick = tick;
    if (arrivals < askers || tick == completedTick) {
      return false;
    }
    completedTick = tick;
    dueTick = tick;
    return true;
  }

  /**
   * Whether the frame that leaves now is a {@linkplain RangeAsk#drillSpare drill}. All routers
   * choose the same ticks, so the drills of one make one frame.
   */
  boolean isDrill(long tick) {
    boolean due = tick % TICKS_PER_DRILL == 0 && tick != drilledTick;
    drilledTick = due ? tick : drilledTick;
    return due;
  }

  /** The tick of a frame that leaves now, which may be early or on a timer that ran late. */
  synchronized long tickOfFrame(long sharedNanos, int tiers) {
    long next = nextTick(sharedNanos, tiers);
    return dueTick == next - 1 && sentTick != dueTick ? dueTick : next;
  }

  private static long nextTick(long sharedNanos, int tiers) {
    return Math.ceilDiv(sharedNanos + LEAD_NANOS[tiers], TICK_NANOS);
  }

  /** Each root or relay on the way holds some of the frames that are out. */
  boolean hasRoom(long nowNanos, int tiers) {
    return sent - passed < lane.window * (1L + tiers) || nowNanos - sentAtNanos >= STALLED_NANOS;
  }

  /** Whether searches have lately overlapped, counting one that waits now. */
  boolean isBusy(long nowNanos) {
    overlappedAtNanos = sent > passed ? nowNanos : overlappedAtNanos;
    return nowNanos - overlappedAtNanos < OVERLAP_REMEMBERED_NANOS;
  }

  /** Notes a frame whose searches will wait that long. */
  Flight sent(long nowNanos, long tick, int searches, long waitNanos) {
    longestNanos = Math.min(LONGEST_GAP_NANOS, waitNanos / GAPS_PER_WAIT);
    sentAtNanos = nowNanos;
    overlappedAtNanos = searches > 1 ? nowNanos : overlappedAtNanos;
    sentTick = tick;
    return new Flight(tick);
  }
}
