package io.evenkeel.search;

import io.evenkeel.fanout.Credit;
import io.evenkeel.fanout.Lane;
import io.evenkeel.runtime.Rate;
import java.time.Duration;

/**
 * Decides which of a lane's searches to shed. Thread-safe. See journal/admission-by-credit.md.
 *
 * <p>A router may have as many searches in hand as its {@link Credit} pays for within some time. A
 * burst drains, so it may queue for five times the lane's {@linkplain Lane#queue queue}. In an
 * overload a long queue only adds delay, so the time is then the lane's own.
 */
final class Admission {
  private static final int QUEUES_PER_BURST = 5;

  /** Demand of this many times the capacity is an overload, before any queue has filled. */
  private static final double OVERLOAD = 1.5;

  /** Demand counts towards that up to this many times the capacity, so an instant's cannot. */
  private static final int STEEPEST = 8;

  /** An instant is this part of the lane's queue. */
  private static final int INSTANTS_PER_QUEUE = 10;

  /** A queue is not draining if the servers have had no time to spare for this many of them. */
  private static final int QUEUES_UNTIL_STANDING = 20;

  /**
   * Until they shed, all routers together take this many searches however slow those are. A pool of
   * clients that wait for their answers can cause no overload, and would gain nothing by a refusal.
   */
  private static final int POOL = 256;

  /** What one router may hold, whatever the servers could do. */
  private static final int MOST_RUNNING = 4096;

  /**
   * Any router can answer this many a second. Past it the router may itself be the bottleneck, so
   * in an overload it uses little more credit than it has been turning into answers.
   */
  private static final int ANY_ROUTERS_RATE = 2000;

  /** Searches are being shed, or are timing out, if over this part of them lately have. */
  private static final double MANY = 0.02;

  /** The part of its timeout that a search may be expected to take. */
  private static final double USABLE_TIMEOUT = 0.6;

  private final Credit credit;
  private final double queueSeconds;
  private final Rate answered;
  private final Rate shed;
  private final Rate timedOut;
  private final Rate thisInstant;
  private final Rate lasting;
  private long spareAtNanos;
  private int running;

  Admission(Lane lane, Credit credit, long nowNanos) {
    this.credit = credit;
    queueSeconds = lane.queue().toNanos() / 1e9;
    Duration window = lane.queue().multipliedBy(QUEUES_PER_BURST);
    answered = new Rate(window, nowNanos);
    shed = new Rate(window, nowNanos);
    timedOut = new Rate(window, nowNanos);
    thisInstant = new Rate(lane.queue().dividedBy(INSTANTS_PER_QUEUE), nowNanos);
    lasting = new Rate(lane.demandWindow(), nowNanos);
    spareAtNanos = nowNanos;
  }

  /** Sheds a search if there is no room whatever it asks for, which saves parsing it. */
  synchronized boolean shedsAny(long nowNanos) {
    return sheds(nowNanos, credit.grant(nowNanos), Long.MAX_VALUE);
  }

  synchronized boolean tryEnter(long nowNanos, long timeoutNanos) {
    Credit.Grant grant = credit.grant(nowNanos);
    if (sheds(nowNanos, grant, timeoutNanos)) {
      return false;
    }
    offered(nowNanos, grant);
    running++;
    return true;
  }

  synchronized void leave(long nowNanos, boolean byTimeout) {
    running--;
    (byTimeout ? timedOut : answered).add(nowNanos, 1);
  }

  /** A router with nothing in hand sheds nothing, since only a search can bring it more credit. */
  private boolean sheds(long nowNanos, Credit.Grant grant, long timeoutNanos) {
    if (running == 0 || running < limit(nowNanos, grant, timeoutNanos)) {
      return false;
    }
    offered(nowNanos, grant);
    shed.add(nowNanos, 1);
    return true;
  }

  private void offered(long nowNanos, Credit.Grant grant) {
    credit.offered(nowNanos);
    if (thisInstant.perSecond(nowNanos) < STEEPEST * grant.perSecond()) {
      thisInstant.add(nowNanos, 1);
      lasting.add(nowNanos, 1);
    }
    if (!grant.isSaturated()) {
      spareAtNanos = nowNanos;
    }
  }

  /**
   * Searches with a short timeout never make a long queue, since they leave it by timing out, and
   * in an overload all of them would. So the queue ahead of one must then fit well within it.
   */
  private double limit(long nowNanos, Credit.Grant grant, long timeoutNanos) {
    double answers = answered.perSecond(nowNanos);
    double ownRate = Math.max(OVERLOAD * answers, ANY_ROUTERS_RATE);
    boolean shedding = shed.perSecond(nowNanos) > MANY * (answers + running);
    boolean timingOut = timedOut.perSecond(nowNanos) > MANY * (answers + running);
    boolean overloaded =
        shedding ? grant.isSaturated() : lasting.perSecond(nowNanos) > OVERLOAD * grant.perSecond();
    boolean standing =
        grant.isSaturated()
            && (nowNanos - spareAtNanos) / 1e9 > QUEUES_UNTIL_STANDING * queueSeconds;

    double paidFor = grant.perSecond() * queueSeconds * (overloaded ? 1 : QUEUES_PER_BURST);
    if (standing) {
      paidFor = Math.min(paidFor, Math.max(grant.perSecond(), ANY_ROUTERS_RATE) * queueSeconds);
    }
    double limit =
        shedding
            ? Math.min(paidFor, ownRate * queueSeconds)
            : Math.max(paidFor, grant.part() * POOL);
    if (shedding || timingOut) {
      double seconds = USABLE_TIMEOUT * timeoutNanos / 1e9;
      limit = Math.min(limit, Math.min(grant.perSecond(), ownRate) * seconds);
    }
    return Math.min(limit, MOST_RUNNING);
  }
}
