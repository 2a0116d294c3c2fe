package io.evenkeel.replication.log;

import static io.evenkeel.replication.Timing.ARRIVAL_TICK;

import io.evenkeel.replication.Asked;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.store.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * Puts the requests of one attempt on their group's clock, and compares them with others. The
 * likeliest dates decide, and yet no doubt hides a request that came over {@link Timing#VAGUEST}
 * later. One router's requests are compared on its own clock.
 *
 * @param fresh whether its router would send it again for a better date
 * @param sentAt the attempt was sent no earlier
 * @param sentAbout when, if the clocks run alike
 * @param sentBy nor later
 * @param cameAt when this leader first tried the part, in this attempt or an earlier one
 */
record Dates(
    WriteAttempt attempt,
    boolean fresh,
    long epoch,
    long sentAt,
    long sentAbout,
    long sentBy,
    long now,
    long cameAt) {
  /** Where a request stands to others. Of several, the last in this order holds. */
  enum Verdict {
    IN_TIME,
    /** A new reading of the clock is to decide. */
    VAGUE,
    LATE,
    /** It is late, and would have left no trace if it had been in time. */
    SUPERSEDED;

    Verdict and(Verdict other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /**
   * Whether the other request came later. That may be from this one's client, while a cut or a
   * proxy hides its close from the router.
   */
  Verdict judge(Arrival request, Asked other) {
    long came = request.earliestNanos();
    boolean sameRouter = other.router() == router();
    Stamps start = request.start();
    if (start != null) {
      long gap = sameRouter ? other.routerNanos() - came : other.likely() - cameAbout(came, start);
      return gap > ARRIVAL_TICK && !isOwn(request, other) ? Verdict.LATE : Verdict.IN_TIME;
    }
    long atWorst = other.by() - earliest(came);
    if (atWorst <= ARRIVAL_TICK
        || (sameRouter && other.routerNanos() - came <= ARRIVAL_TICK)
        || isOwn(request, other)) {
      return Verdict.IN_TIME;
    }
    if (other.likely() - ifSent(sentBy, came) > ARRIVAL_TICK) {
      return Verdict.LATE;
    }
    if (canImprove()) {
      return Verdict.VAGUE;
    }
    return sameRouter
            || other.likely() - ifSent(sentAbout, came) > ARRIVAL_TICK
            || atWorst > Timing.VAGUEST
        ? Verdict.LATE
        : Verdict.IN_TIME;
  }

  /**
   * When a task's request came. Its start bounds the drift since, unless a change of leader may
   * have cost the group's clock some time.
   */
  private long cameAbout(long routerNanos, Stamps start) {
    long byRouter = ifSent(sentAbout, routerNanos);
    return start.epoch() == epoch
        ? Math.clamp(byRouter, start.askedAt(), start.askedAt() + Timing.VAGUEST)
        : byRouter;
  }

  Verdict judge(Arrival request, Stamps stored) {
    return judge(request, Asked.of(stored));
  }

  boolean isOwn(Arrival request, Asked other) {
    return other.router() == router() && other.routerNanos() == request.nanos();
  }

  /** Whether another attempt could be dated much better. */
  boolean canImprove() {
    return fresh && sentBy - sentAt > ARRIVAL_TICK;
  }

  /**
   * Whether the request can be put before another, which was committed at that time. The other must
   * be the later. And this one must have come before that time, however the clocks have drifted:
   * one that came afterwards may be from a client that had seen the other's outcome.
   */
  boolean mayGoBefore(Arrival request, Asked other, long committedAt) {
    boolean sameRouter = other.router() == router();
    long came = request.nanos();
    long lead =
        (sameRouter ? other.routerNanos() - came : other.likely() - ifSent(sentAbout, came))
            - other.heldNanos();
    Long doubt = request.doubtNanos();
    return doubt != null
        && ((sameRouter && lead - doubt > ARRIVAL_TICK)
            || (lead > 0 && latest(came + doubt) + ARRIVAL_TICK < committedAt));
  }

  /** Any request that this one must give way to came after this time. */
  long laterFrom(Arrival request) {
    return earliest(request.earliestNanos()) + ARRIVAL_TICK;
  }

  /** A write with no request counts as asked for when it was sent. */
  Asked asked(@Nullable Arrival request) {
    long came = request == null ? attempt.sentNanos() : request.nanos();
    return new Asked(
        ifSent(sentAbout, came),
        ifSent(sentBy, came),
        router(),
        came,
        request == null ? 0 : request.heldNanos());
  }

  /**
   * An id's stamps once it is written for the request. Its {@code askedAt} never goes back.
   *
   * @param last whether no later request has dealt with the id. Only then are the stamps the
   *     request's own, which lets its next write follow
   */
  Stamps written(@Nullable Arrival request, @Nullable Stamps stored, boolean last) {
    Asked asked = asked(request);
    long askedAt = stored == null ? asked.by() : Math.max(asked.by(), stored.askedAt());
    long routerNanos = asked.routerNanos();
    if (stored != null && !last) {
      routerNanos += Math.max(1, stored.nanosAskedAfter(stampsAtEarliest(routerNanos)));
    }
    return new Stamps(epoch, now, askedAt, router(), routerNanos, 0);
  }

  /** The same once the request has found it unchanged. */
  Stamps touched(@Nullable Arrival request, Stamps stored, boolean last) {
    Stamps next = written(request, stored, last);
    long versionAge = stored.versionAge() + now - stored.loggedAt();
    return new Stamps(epoch, now, next.askedAt(), next.router(), next.routerNanos(), versionAge);
  }

  /**
   * The start of a write by query, as the stamps of a version that was asked for when its request
   * came at the earliest, written when it came at the latest, and touched by the log's last entry.
   *
   * @param ledFrom when this leader took over. The clock may have lost time until then
   */
  Stamps start(Arrival request, long ledFrom, long lastLoggedAt) {
    long came = request.earliestNanos();
    long versionAge = Math.max(0, lastLoggedAt - Math.max(latest(request.nanos()), ledFrom));
    return new Stamps(epoch, lastLoggedAt, earliest(came), router(), came, versionAge);
  }

  private Stamps stampsAtEarliest(long routerNanos) {
    return new Stamps(epoch, now, earliest(routerNanos), router(), routerNanos, 0);
  }

  /** What the group's clock read at that time on the router's, if the attempt was sent then. */
  private long ifSent(long sent, long routerNanos) {
    return sent - ageOf(routerNanos);
  }

  /** The latest that the group's clock can have read at that time on the router's. */
  private long latest(long routerNanos) {
    return ifSent(sentBy, routerNanos) + Timing.drift(ageOf(routerNanos));
  }

  private long earliest(long routerNanos) {
    return ifSent(sentAt, routerNanos) - Timing.drift(ageOf(routerNanos));
  }

  private long ageOf(long routerNanos) {
    return attempt.sentNanos() - routerNanos;
  }

  private long router() {
    return attempt.attempt().router();
  }
}
