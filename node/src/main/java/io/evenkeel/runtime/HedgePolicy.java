package io.evenkeel.runtime;

import io.evenkeel.runtime.HedgeBudget.Funds;

/**
 * When a request is made again elsewhere, and when a peer is not asked at all. It has no state, and
 * is the same for servers, relays and reads. See journal/hedging.md.
 *
 * <p>A hedge may lose its race, and is work for the servers either way. So it comes early only
 * while the {@link HedgeBudget} has their spare CPU to pay with.
 *
 * @param eager what a request is allowed while it has
 * @param thrifty what it is allowed otherwise
 * @param stoppedNanos a slow peer counts as down once it has sent no reply for this long, besides
 *     twice the usual time. A suspect one does after a quarter of it
 * @param stuckNanos a cheap request that takes this long may have been lost
 */
public record HedgePolicy(Allowance eager, Allowance thrifty, long stoppedNanos, long stuckNanos) {
  /** The defaults, unless system properties change them. */
  public static final HedgePolicy CONFIGURED =
      new HedgePolicy(
          new Allowance(Tunable.nanos("eagerGrace", 4), Tunable.number("eagerUsuals", 1.5)),
          new Allowance(Tunable.nanos("thriftyGrace", 10), Tunable.number("thriftyUsuals", 2)),
          Tunable.nanos("stopped", 200),
          Tunable.nanos("stuck", 750));

  /** That of a request with which no other can be compared. */
  public static final long NO_USUAL = -1;

  private static final long LEAST_CHECK_NANOS = 500_000;

  /** A relay that answers pings is mostly waiting for its servers, as a spare would be. */
  private static final int RELAY_LEEWAY = 3;

  /** A request that has taken this many allowances may use the reserve. */
  private static final int URGENT_ALLOWANCES = 4;

  /** So much for each hop, and so many times what other requests take. */
  public record Allowance(long graceNanos, double usuals) {
    public long nanos(long usualNanos, int hops) {
      return hops * graceNanos + (long) (usuals * usualNanos);
    }
  }

  /** What a request asks of its peer. */
  public enum Kind {
    /** To search. Others can do so only at a higher cost. */
    SEARCH,
    /** To ask servers, which answer a second relay from memory. */
    RELAY,
    /** To read listings, which costs any member the same. */
    READ
  }

  /**
   * A request that has no reply yet.
   *
   * @param quietNanos for how much of its age the peer has sent no reply to any request
   * @param usualNanos what others like it have taken, or {@link #NO_USUAL}
   * @param inNoQueue whether it is known not to be waiting in queues that all peers have
   * @param stuck as {@link #stuckNanos}
   * @param overloaded whether the servers have more work than time. A peer that answers pings is
   *     then late only for their queues
   */
  public record Pending(
      Kind kind,
      int hops,
      long ageNanos,
      long quietNanos,
      long usualNanos,
      boolean inNoQueue,
      boolean stuck,
      boolean overloaded) {}

  /** What to do about a request. */
  public enum Decision {
    WAIT,
    /** It is overdue, but the budget has nothing for it. */
    OVERDUE,
    /** Ask others too. The first answer counts. */
    HEDGE,
    /** Ask others, and wait for this peer no longer. */
    FAIL_OVER
  }

  public Decision decide(Pending request, PeerState peer, Funds funds) {
    if (peer == PeerState.LOST) {
      return Decision.FAIL_OVER;
    }
    double taken = allowancesTaken(request, peer, funds == Funds.SPARE ? eager : thrifty);
    if (taken < 1) {
      return Decision.WAIT;
    }
    boolean urgent = request.stuck || taken >= URGENT_ALLOWANCES || peer == PeerState.SUSPECT;
    boolean hedges =
        (request.overloaded && !peer.isAtLeast(PeerState.SUSPECT))
            ? request.kind != Kind.RELAY && pays(funds, false)
            : hasStopped(peer, request.quietNanos, request.usualNanos) || pays(funds, urgent);
    return hedges ? Decision.HEDGE : Decision.OVERDUE;
  }

  /** Whether a new request goes to others instead, whatever their queues. */
  public boolean avoids(PeerState peer, long quietNanos, long usualNanos, Funds funds) {
    return hasStopped(peer, quietNanos, usualNanos)
        || (peer == PeerState.SUSPECT && pays(funds, true));
  }

  /** How much sooner others must be expected to answer a new request, for it to go to them. */
  public long marginNanos(long usualNanos, boolean isEager) {
    return (isEager ? eager : thrifty).nanos(usualNanos, 1) - usualNanos;
  }

  private static boolean pays(Funds funds, boolean urgent) {
    return funds != Funds.NONE && (funds != Funds.RESERVE || urgent);
  }

  /** Getting round such a peer takes no budget, since it is given no more work. */
  public boolean hasStopped(PeerState peer, long quietNanos, long usualNanos) {
    long overNanos = quietNanos - 2 * Math.max(0, usualNanos);
    return switch (peer) {
      case HEALTHY -> false;
      case SLOW -> overNanos > stoppedNanos;
      case SUSPECT -> overNanos > stoppedNanos / 4;
      case DOWN, LOST -> true;
    };
  }

  /** How often requests are worth looking at. */
  public long checkNanos(double slack) {
    return Math.max(LEAST_CHECK_NANOS, (slack > 0 ? eager : thrifty).graceNanos / 2);
  }

  /**
   * Until others have been answered, all peers may just be slow, and asking twice would feed that.
   * But there is no reason to wait for a relay that has stalled, as its spare costs no searching.
   */
  private double allowancesTaken(Pending request, PeerState peer, Allowance allowed) {
    boolean relay = request.kind == Kind.RELAY;
    if (request.kind != Kind.SEARCH
        && peer.isAtLeast(PeerState.SUSPECT)
        && request.quietNanos >= allowed.nanos(0, request.hops)) {
      return 1;
    } else if (request.usualNanos == NO_USUAL
        && !(request.inNoQueue && (request.stuck || (peer != PeerState.HEALTHY && !relay)))) {
      return 0;
    }
    double nanos =
        relay && !request.stuck ? (double) request.quietNanos / RELAY_LEEWAY : request.ageNanos;
    return nanos / allowed.nanos(Math.max(0, request.usualNanos), request.hops);
  }
}
