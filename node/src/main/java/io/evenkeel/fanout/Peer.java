package io.evenkeel.fanout;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** How one server has done for a fan-out. Other threads may read stale figures. */
final class Peer {
  /** A server's usual time is a moving average over about this many frames. */
  private static final int FRAMES_AVERAGED = 16;

  /** A request that may be lost is forgotten after this. */
  private static final long REMEMBERED_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Its capacity is after this. A slow one is seldom asked to cover, and must stay known as slow.
   */
  private static final long CAPACITY_NANOS = Duration.ofSeconds(10).toNanos();

  /** However slow a server is, it gets one frame in this many if it has time for it. */
  static final int FRAMES_PER_TURN = 10;

  /** Before such a frame it rests for this part of the time that it took over the last. */
  private static final double REST = 1 / 3.0;

  /** How long news of a server's queue lasts. */
  private static final double FADING_NANOS = Duration.ofMillis(100).toNanos();

  /** {@code work} is in searches of its own shares. */
  private record Request(long number, long sentAtNanos, double work) {}

  long asked;
  long overdue;
  long covered;
  double usualNanos;

  private final Deque<Request> unanswered = new ArrayDeque<>();
  private long askedInFrame;
  private Load load = Load.UNKNOWN;
  private long loadAtNanos;
  private long heldNanos;
  private double lastPerSecond;

  /** Returns the request's number. */
  long sent(double work, long frame, long nowNanos) {
    forgetLost(nowNanos);
    unanswered.add(new Request(++asked, nowNanos, work));
    askedInFrame = frame;
    return asked;
  }

  /** A server takes requests in turn, so earlier ones are not in its queue either. */
  void ended(long number) {
    while (!unanswered.isEmpty() && unanswered.element().number <= number) {
      unanswered.remove();
    }
  }

  private void forgetLost(long nowNanos) {
    while (!unanswered.isEmpty()
        && nowNanos - unanswered.element().sentAtNanos > REMEMBERED_NANOS) {
      unanswered.remove();
    }
  }

  /**
   * What is left of its requests. If the oldest is later than its own work explains, that tells of
   * other askers' work, or of a slowdown that is too new for its capacity to show.
   */
  double queuedNanos(long nowNanos, double capacity, long travelNanos) {
    forgetLost(nowNanos);
    if (isIdle()) {
      return 0;
    }
    double work = 0;
    for (Request request : unanswered) {
      work += request.work;
    }
    double oldestNanos = unanswered.element().work * 1e9 / capacity;
    long ageNanos = nowNanos - unanswered.element().sentAtNanos - travelNanos;
    double doneNanos =
        Math.clamp((double) Math.min(ageNanos, nowNanos - loadAtNanos), 0, oldestNanos);
    return Math.max(work * 1e9 / capacity - doneNanos, ageNanos - oldestNanos);
  }

  /** For how long it held the last request that it answered, and less as that news ages. */
  double lastHeldNanos(long nowNanos) {
    return heldNanos == 0 ? 0 : heldNanos * StrictMath.exp((loadAtNanos - nowNanos) / FADING_NANOS);
  }

  boolean isIdle() {
    return unanswered.isEmpty();
  }

  /** Whether it gets that frame, whatever the forecast. That also shows when it has recovered. */
  boolean isDue(long frame, long nowNanos) {
    boolean turn = frame + 1 - askedInFrame >= FRAMES_PER_TURN;
    return isIdle() && nowNanos - loadAtNanos >= (turn ? REST : FRAMES_PER_TURN) * heldNanos;
  }

  void answered(long tookNanos) {
    usualNanos += (tookNanos - usualNanos) / FRAMES_AVERAGED;
  }

  void heard(Protocol.Reply reply, double work, long nowNanos) {
    lastPerSecond = reply.isRefusal() ? 0 : work * 1e9 / Math.max(1, reply.heldNanos());
    load = reply.load();
    heldNanos = reply.heldNanos();
    loadAtNanos = nowNanos;
  }

  /**
   * The searches a second that it has lately said it can answer, or else {@code usual}. That figure
   * takes seconds to recover, so its last answer counts if that was quicker.
   */
  double capacity(long nowNanos, double usual) {
    return load.isKnown() && nowNanos - loadAtNanos < CAPACITY_NANOS
        ? Math.max(load.capacity(), Math.min(lastPerSecond, usual))
        : usual;
  }
}
