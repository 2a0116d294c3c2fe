package io.evenkeel.search;

import io.evenkeel.fanout.Credit;
import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.Lane;
import io.evenkeel.runtime.Rate;
import java.time.Duration;

/**
 * Decides which of a lane's searches to shed. Thread-safe. See journal/admission-by-credit.md.
 *
 * <p>A router may have as many searches in hand as its {@link Credit} pays for within some time. A
 * burst drains, so it may queue for five times the lane's {@linkplain Lane#queue queue}. In an
 * overload a long queue only adds delay, so the time is then the lane's own. The limit is worked
 * out once a millisecond, and a search only counts itself.
 */
final class Admission {
  private static final int QUEUES_PER_BURST = 5;

  /** Demand of this many times the capacity is an overload, before any queue has filled. */
  private static final double OVERLOAD = 1.5;

  /** In an overload, more is admitted until the servers are this busy. */
  private static final double BUSY_ENOUGH = 0.95;

  /** How fast: by this part in each queue's time, times what the servers lack of that. */
  private static final double GROWTH = 0.5;

  /** Demand counts towards that up to this many times the capacity, so an instant's cannot. */
  private static final int STEEPEST = 8;

  /** An instant is this part of the lane's queue. */
  private static final int INSTANTS_PER_QUEUE = 10;

  /** A queue is not draining if the servers have had no time to spare for this many of them. */
  private static final int QUEUES_UNTIL_STANDING = 20;

  /**
   * Until they shed while the servers are full, all routers together take this many searches, if
   * those can be answered in time. A pool of clients that wait for their answers can cause no
   * overload, and would gain nothing by a refusal.
   */
  private static final int POOL = 256;

  /**
   * Once this many more searches have found no server than have found one, the router holds only a
   * pool. Servers that refuse look idle, so it would otherwise gather thousands, which would all be
   * searched when the servers are at their coldest. See journal/restarting.md.
   */
  private static final int MANY_UNANSWERED = POOL / 4;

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

  private static final long REVIEW_NANOS = Duration.ofMillis(1).toNanos();

  /** Events of one kind, which all come within a millisecond after a review. */
  private final class Tally {
    private final Rate rate;
    int sinceReview;

    Tally(Duration window, long nowNanos) {
      rate = new Rate(window, nowNanos);
    }

    double review(long nowNanos) {
      rate.add(reviewedAtNanos, sinceReview);
      sinceReview = 0;
      return rate.perSecond(nowNanos);
    }
  }

  private final Credit credit;
  private final double queueSeconds;
  private final int leastInHand;
  private final Tally offered;
  private final Tally answered;
  private final Tally shed;
  private final Tally timedOut;
  private long reviewedAtNanos;
  private long spareAtNanos;
  private long sharedAtNanos;
  private int running;

  /** So many of those may be the router's own, which take no client's place. */
  private int rehearsed;

  private double limit;

  /** From 0 to {@link #POOL}. */
  private int unanswered;

  private boolean everAnswered;

  /** How many times the usual amount is admitted in an overload. */
  private double stretch = 1;

  /** A token bucket of the searches that may count towards an overload. */
  private double countable;

  /** How many searches may be ahead of one, for each second of its timeout. */
  private double limitPerSecond;

  Admission(Lane lane, Credit credit, long nowNanos) {
    this.credit = credit;
    leastInHand = lane.leastInHand();
    queueSeconds = lane.queue().toNanos() / 1e9;
    Duration window = lane.queue().multipliedBy(QUEUES_PER_BURST);
    offered = new Tally(lane.demandWindow(), nowNanos);
    answered = new Tally(window, nowNanos);
    shed = new Tally(window, nowNanos);
    timedOut = new Tally(window, nowNanos);
    spareAtNanos = nowNanos;
    sharedAtNanos = nowNanos;
    reviewedAtNanos = nowNanos - REVIEW_NANOS;
  }

  /** Sheds a search if there is no room whatever it asks for, which saves parsing it. */
  synchronized boolean shedsAny(long nowNanos) {
    return sheds(nowNanos, Long.MAX_VALUE);
  }

  synchronized boolean tryEnter(long nowNanos, long timeoutNanos) {
    if (sheds(nowNanos, timeoutNanos)) {
      return false;
    }
    offered.sinceReview++;
    running++;
    return true;
  }

  synchronized void leave(long nowNanos, boolean byTimeout) {
    reviewIfDue(nowNanos);
    sharedAtNanos = running - rehearsed > 1 ? nowNanos : sharedAtNanos;
    running--;
    (byTimeout ? timedOut : answered).sinceReview++;
  }

  /** Notes whether any server answered a search that asked them all. */
  synchronized void found(boolean anyServer) {
    everAnswered |= anyServer;
    unanswered = Math.clamp(unanswered + (anyServer ? -1 : 1), 0, POOL);
  }

  /** Notes that a made-up search is about to enter, or with -1 that it has left. */
  synchronized void rehearse(int more) {
    rehearsed += more;
  }

  /** Whether a search that began then, and has left, had others beside it. */
  synchronized boolean wasSharedSince(long startNanos) {
    return sharedAtNanos - startNanos > 0;
  }

  /** A router with nothing in hand sheds nothing, since only a search can bring it more credit. */
  private boolean sheds(long nowNanos, long timeoutNanos) {
    reviewIfDue(nowNanos);
    int others = running - rehearsed;
    if (others <= 0 || others < Math.min(limit, limitPerSecond * timeoutNanos / 1e9)) {
      return false;
    }
    offered.sinceReview++;
    shed.sinceReview++;
    return true;
  }

  /**
   * Searches with a short timeout never make a long queue, since they leave it by timing out, and
   * in an overload all of them would. So the queue ahead of one must then fit well within it.
   */
  private void reviewIfDue(long nowNanos) {
    if (nowNanos - reviewedAtNanos < REVIEW_NANOS) {
      return;
    }
    credit.offered(reviewedAtNanos, offered.sinceReview);
    Credit.Grant grant = credit.grant(nowNanos);
    double answers = answered.review(nowNanos);
    boolean shedding = shed.review(nowNanos) > MANY * (answers + running);
    boolean timingOut = timedOut.review(nowNanos) > MANY * (answers + running);
    double ownRate = Math.max(OVERLOAD * answers, ANY_ROUTERS_RATE);

    double paidFor = queueSeconds * QUEUES_PER_BURST * grant.ifAlone();
    double pool = grant.part() * POOL;
    stretch = shedding ? stretchAfter(nowNanos - reviewedAtNanos, grant.busy()) : 1;

    if (isOverloaded(nowNanos, grant, shedding)) {
      paidFor = stretch * queueSeconds * grant.perSecond();
      pool = shedding ? stretch * grant.part() * leastInHand : pool;
    }

    double answerable = USABLE_TIMEOUT * FanOut.LONGEST_WAIT.toSeconds() * grant.ifAlone();
    // A new outage is waited for, so no search tells of it for seconds.
    unanswered = !everAnswered && credit.hasMetOutage() ? POOL : unanswered;
    limit =
        Math.min(
            Math.min(unanswered > MANY_UNANSWERED ? POOL : MOST_RUNNING, answerable),
            Math.max(pool, shedding ? Math.min(paidFor, ownRate * queueSeconds) : paidFor));
    limitPerSecond =
        shedding || timingOut
            ? USABLE_TIMEOUT * Math.min(grant.perSecond(), ownRate)
            : Double.POSITIVE_INFINITY;
    reviewedAtNanos = nowNanos;
  }

  /**
   * A search is in hand while it travels and waits for its last server, too. The longer that takes,
   * the more it needs to keep the servers busy.
   */
  private double stretchAfter(long nanos, double busy) {
    double growth = GROWTH * (BUSY_ENOUGH - busy) * nanos / 1e9 / queueSeconds;
    return Math.clamp(stretch * (1 + growth), 1, QUEUES_PER_BURST);
  }

  private boolean isOverloaded(long nowNanos, Credit.Grant grant, boolean shedding) {
    double steepest = STEEPEST * grant.perSecond();
    double inAnInstant = Math.clamp(steepest * queueSeconds / INSTANTS_PER_QUEUE, 1, MOST_RUNNING);
    countable = Math.min(countable + steepest * (nowNanos - reviewedAtNanos) / 1e9, inAnInstant);
    offered.sinceReview = Math.min(offered.sinceReview, (int) countable);
    countable -= offered.sinceReview;
    double demand = offered.review(nowNanos);
    spareAtNanos = grant.isSaturated() ? spareAtNanos : nowNanos;
    return grant.isSaturated()
        && (shedding
            || demand > OVERLOAD * grant.perSecond()
            || (nowNanos - spareAtNanos) / 1e9 > QUEUES_UNTIL_STANDING * queueSeconds);
  }
}
