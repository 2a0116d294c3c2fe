package io.evenkeel.fanout;

import java.time.Duration;

/**
 * When the next frame may leave. See journal/frame-pacing.md.
 *
 * <p>Much of a small frame's cost is waking every server, and frames that left at once would shrink
 * until that had used up all spare CPU. So they leave a gap apart, which follows the servers' load.
 * Their latency counts only through the {@link Stride}, because a longer gap makes slower frames.
 * Where there are relays, all routers send on one tick instead, so that a server gets their
 * searches in one frame. While no search overlaps another, none waits.
 *
 * <p>Only a few frames are out that most servers have yet to answer, so searches queue at the
 * asker, where they make larger frames and can be dropped. One stalled server holds nothing up.
 */
final class Pace {
  /** About twice what a request and its reply cost the asker, whose time counts too. */
  private static final long GAP_PER_REQUEST_NANOS = 150_000;

  /**
   * The least gap when servers are always busy. It falls with the square of their load, so that
   * clients that wait for each answer are not held up while there is CPU to spare.
   */
  private static final int TICKS_WHEN_SATURATED = 3;

  private static final int TICKS_PER_DRILL = 32;

  private static final long LONGEST_GAP_NANOS = 5 * Tick.NANOS;

  /** Nor is a gap longer than this part of the time that searches are willing to wait. */
  private static final int GAPS_PER_WAIT = 5;

  private static final long OVERLAP_REMEMBERED_NANOS = Duration.ofMillis(100).toNanos();

  /** After this, one more frame may leave, as the messages of those that are out may be lost. */
  private static final long STALLED_NANOS = Duration.ofMillis(250).toNanos();

  /** A frame that has left. */
  final class Flight {
    final Tick tick;
    private final long number = ++sent;

    private Flight(Tick tick) {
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
  private final FanOutTiming timing;
  private long sent;
  private long passed;
  private long longestNanos;
  private long sentAtNanos;
  private long overlappedAtNanos;
  private long drilledTick;

  // Guarded by this.
  private long arrivalsTick;
  private int arrivals;
  private int stride = 1;
  private long completedTick = Long.MIN_VALUE;

  Pace(Lane lane, FanOutTiming timing, long nowNanos) {
    this.timing = timing;
    this.lane = lane;
    sentAtNanos = nowNanos;
    overlappedAtNanos = nowNanos - OVERLAP_REMEMBERED_NANOS;
  }

  /** The wait of a router that asks that many servers itself, as the other routers do. */
  synchronized long untilGapEnds(long nowNanos, Load load, int servers) {
    int routers = load.others().routers() + 1;
    double busy = Math.min(1.0, load.busy());
    double byLoad = busy * Tick.NANOS * Math.max(routers, busy * TICKS_WHEN_SATURATED);
    byLoad = Math.max(byLoad, Stride.gapNanos(stride, load.capacity()));
    long gapNanos =
        Math.min(Math.max((long) byLoad, servers * GAP_PER_REQUEST_NANOS), LONGEST_GAP_NANOS);
    return Math.max(0, sentAtNanos + Math.min(gapNanos, longestNanos) - nowNanos);
  }

  /** Whether a router leaves it to its root to wait for the tick. That takes more frames. */
  synchronized boolean skipsTick(int tiers) {
    return tiers == 2 && stride == 1 && lane == Lane.CHEAP && timing.rootGapNanos() > 0;
  }

  /** The wait of such a router. */
  synchronized long untilRootGapEnds(long nowNanos) {
    return Math.max(0, sentAtNanos + Math.min(timing.rootGapNanos(), longestNanos) - nowNanos);
  }

  synchronized void setStride(int ticks) {
    stride = ticks;
  }

  /** The next unused tick of a node whose frames have that many roots and relays to pass. */
  synchronized Tick dueTick(long sharedNanos, int tiers) {
    Tick tick = nextTick(sharedNanos, tiers);
    return tick.number() == completedTick ? tick.next() : tick;
  }

  long until(Tick tick, long sharedNanos, int tiers) {
    return Math.min(
        tick.number() * Tick.NANOS + lagNanos(tiers, tick.stride()) - sharedNanos, longestNanos);
  }

  /**
   * Notes a frame that has come to a relay, on any thread. If that makes one from each asker, the
   * relay sends now in the place of that tick.
   */
  synchronized boolean completesTick(long sharedNanos, int tiers, long tick, int askers) {
    if (tick < nextTick(sharedNanos, tiers).number() || tick % stride != 0) {
      return false; // Its asker's frame for the next tick is still to come.
    }
    arrivals = tick == arrivalsTick ? arrivals + 1 : 1;
    arrivalsTick = tick;
    if (arrivals < askers || tick == completedTick) {
      return false;
    }
    completedTick = tick;
    return true;
  }

  /**
   * Whether the frame that leaves now is a drill for the spares. All routers choose the same ticks,
   * so the drills of one make one frame.
   */
  boolean isDrill(Tick tick) {
    boolean due =
        tick.number() % ((long) TICKS_PER_DRILL * tick.stride()) == 0
            && tick.number() != drilledTick;
    drilledTick = due ? tick.number() : drilledTick;
    return due;
  }

  /** The tick of a frame that leaves now: the one that is due, unless it is too late for that. */
  synchronized Tick tickOfFrame(long due, long sharedNanos, int tiers) {
    Tick reachable = nextTick(sharedNanos, Math.max(0, tiers - 1));
    return due > reachable.number() ? new Tick(due, stride) : reachable;
  }

  private Tick nextTick(long sharedNanos, int tiers) {
    long strides = Math.ceilDiv(sharedNanos - lagNanos(tiers, stride), stride * Tick.NANOS);
    return new Tick(strides * stride, stride);
  }

  /** From a tick to when a node sends for it. Each further tick of a stride adds half the leads. */
  private long lagNanos(int tiers, int stride) {
    long lead = tiers == 0 ? 0 : tiers == 1 ? timing.relayLeadNanos() : timing.rootLeadNanos();
    return (timing.rootLeadNanos() - lead) * (1 + stride) / 2 - timing.rootLeadNanos();
  }

  /** Each root or relay on the way holds some of the frames that are out. */
  boolean hasRoom(long nowNanos, int tiers) {
    return sent - passed < lane.window * (skipsTick(tiers) ? 6 : 1L + tiers)
        || nowNanos - sentAtNanos >= STALLED_NANOS;
  }

  /** Whether searches have lately overlapped, counting one that waits now. */
  boolean isBusy(long nowNanos) {
    overlappedAtNanos = sent > passed ? nowNanos : overlappedAtNanos;
    return hasOverlapped(nowNanos);
  }

  void overlapped(long nowNanos) {
    overlappedAtNanos = nowNanos;
  }

  boolean hasOverlapped(long nowNanos) {
    return nowNanos - overlappedAtNanos < OVERLAP_REMEMBERED_NANOS || sent - passed > 1;
  }

  /** Notes a frame whose searches will wait that long. */
  Flight sent(long nowNanos, Tick tick, int searches, long waitNanos) {
    longestNanos = waitNanos / GAPS_PER_WAIT;
    sentAtNanos = nowNanos;
    overlappedAtNanos = searches > 1 ? nowNanos : overlappedAtNanos;

    return new Flight(tick);
  }
}
