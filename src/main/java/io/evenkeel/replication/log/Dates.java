package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.store.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * Puts the requests of one attempt on their group's clock, and compares them with an id's {@link
 * Stamps}. A request is judged by the earliest time at which it can have come, and stored with the
 * latest. So no doubt hides a request that came over {@link Timing#SIMULTANEOUS} later.
 *
 * @param sentAt the attempt was sent no earlier
 * @param sentBy nor later
 * @param cameAt when this leader first tried the part, in this attempt or an earlier one
 */
record Dates(WriteAttempt attempt, long epoch, long sentAt, long sentBy, long now, long cameAt) {
  enum Verdict {
    IN_TIME,
    /** A new reading of the clock is to decide. */
    VAGUE,
    LATE
  }

  /**
   * Whether the id was written for a later request. That may have come from this one's client,
   * while a cut or a proxy hides its close from the router.
   *
   * @param revives whether the write would bring back a deleted listing, which no race excuses
   */
  Verdict judge(Arrival request, Stamps stored, Part part, boolean revives) {
    boolean own = stored.router() == router() && stored.routerNanos() == request.nanos();
    long allowed = revives ? Timing.ARRIVAL_TICK : tolerance(request, part);
    long atWorst = stored.nanosAskedAfter(earliest(request.earliestNanos()));
    if (own || atWorst <= allowed) {
      return Verdict.IN_TIME;
    }
    if (stored.nanosAskedAfter(ifSentLast(request.earliestNanos())) > allowed) {
      return Verdict.LATE;
    }
    if (part.stage() == Stage.FRESH) {
      return Verdict.VAGUE;
    }
    return atWorst > Timing.SIMULTANEOUS ? Verdict.LATE : Verdict.IN_TIME;
  }

  /** Any request that this one must give way to came after this time. */
  long laterFrom(Arrival request, Part part) {
    return earliest(request.earliestNanos()).askedAt() + tolerance(request, part);
  }

  private static long tolerance(Arrival request, Part part) {
    return part.isHeldUp(request) ? Timing.ARRIVAL_TICK : Timing.SIMULTANEOUS;
  }

  /** The stamps of a request that came then, if {@code sentBy} is exact and the clocks agree. */
  private Stamps ifSentLast(long routerNanos) {
    long askedAt = sentBy - (attempt.sentNanos() - routerNanos);
    return new Stamps(epoch, now, askedAt, router(), routerNanos, 0);
  }

  /** An id's stamps once it is written for the request. Its {@code askedAt} never goes back. */
  Stamps written(@Nullable Arrival request, @Nullable Stamps stored) {
    long routerNanos = request == null ? attempt.sentNanos() : request.nanos();
    long askedAt = latest(routerNanos);
    if (stored != null) {
      askedAt = Math.max(askedAt, stored.askedAt());
      routerNanos += Math.max(0, stored.nanosAskedAfter(earliest(routerNanos)));
    }
    return new Stamps(epoch, now, askedAt, router(), routerNanos, 0);
  }

  /** The same once the request has found it unchanged. */
  Stamps touched(@Nullable Arrival request, Stamps stored) {
    Stamps next = written(request, stored);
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
    Stamps first = earliest(request.earliestNanos());
    long versionAge = Math.max(0, lastLoggedAt - Math.max(latest(request.nanos()), ledFrom));
    return new Stamps(
        epoch, lastLoggedAt, first.askedAt(), router(), first.routerNanos(), versionAge);
  }

  /** The latest that the group's clock can have read at that time on the router's. */
  private long latest(long routerNanos) {
    long age = attempt.sentNanos() - routerNanos;
    return sentBy - age + Timing.drift(age);
  }

  /** The stamps of a request that came at that time on its router's clock, at the earliest. */
  private Stamps earliest(long routerNanos) {
    long age = attempt.sentNanos() - routerNanos;
    return new Stamps(epoch, now, sentAt - age - Timing.drift(age), router(), routerNanos, 0);
  }

  private long router() {
    return attempt.attempt().router();
  }
}
