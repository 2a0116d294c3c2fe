package io.evenkeel.replication.log;

import static io.evenkeel.replication.Timing.MILLI;
import static io.evenkeel.replication.Timing.WIDEST_WINDOW;
import static io.evenkeel.replication.Timing.WINDOW;

import io.evenkeel.replication.Asked;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.runtime.Clock;
import io.evenkeel.store.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * Puts the requests of one attempt on their group's clock. Every doubt on the way widens their
 * bounds.
 *
 * @param fresh whether its router would send it again for a better date
 * @param sentAt the attempt was sent no earlier
 * @param sentBy nor later
 * @param roundTrip how much of the time between those is due to a slow link
 * @param cameAt when this leader first tried the part, in this attempt or an earlier one
 */
record Dates(
    WriteAttempt attempt,
    boolean fresh,
    long epoch,
    long sentAt,
    long sentBy,
    long roundTrip,
    long now,
    long cameAt) {
  /** Whether another attempt could be dated better, and so might not be refused. */
  boolean canImprove() {
    return fresh && sentBy - sentAt > roundTrip + 2 * MILLI;
  }

  /**
   * Whether it is to be dated again before it is logged, as after its router was idle or its leader
   * stood still. Its bounds would get other writes refused. A bulk is often that slow to come.
   */
  boolean isVague(boolean bulk) {
    return fresh && sentBy - sentAt > 2 * roundTrip + (bulk ? 5 * WINDOW : WINDOW);
  }

  /** What the router's clock shows now, at least. */
  long routerNow() {
    return attempt.sentNanos() + now - sentBy;
  }

  /** A write with no request counts as asked for when it was sent. */
  Asked asked(@Nullable Arrival given) {
    Arrival request = given == null ? new Arrival(attempt.sentNanos(), false) : given;
    long width = request.latestNanos() - request.earliestNanos();
    long age = attempt.sentNanos() - request.latestNanos();
    long earliest = sentAt - age - width - Clock.drift(age + width);
    long leeway = roundTrip + Clock.drift(age);
    Stamps start = request.start();
    if (start != null) {
      // A task's start spares it hours of drift, but a change of leader may cost the clock time.
      long started =
          start.epoch() == epoch ? start.askedAt() : Math.min(start.askedAt(), earliest + leeway);
      earliest = Math.max(earliest, started);
      leeway = 0;
    }
    return new Asked(
        earliest,
        sentBy - age + Clock.drift(age),
        attempt.attempt().router(),
        request.latestNanos(),
        width,
        leeway,
        request.connection());
  }

  /** Any request that this one must give way to came after this time. */
  long laterFrom(Arrival request) {
    return asked(request).earliest() + WINDOW;
  }

  /**
   * An id's stamps once it is written for the request. They bound every request so far.
   *
   * @param last whether no later request has dealt with the id. Only then can the stamps be the
   *     request's own, which lets its next write follow
   */
  Stamps written(@Nullable Arrival request, @Nullable Stamps stored, boolean last) {
    Asked asked = asked(request);
    long askedAt = asked.latest();
    long routerNanos = asked.routerNanos();
    if (stored != null) {
      askedAt = Math.max(askedAt, stored.askedAt());
      long others = asked.onOwnClock(Asked.of(stored)) - routerNanos;
      boolean task = request != null && request.start() != null;
      routerNanos += last && task ? 0 : Math.max(last ? 0 : 1, others);
    }
    return new Stamps(epoch, now, askedAt, asked.router(), routerNanos, 0);
  }

  /** The same once the request has left it unchanged. */
  Stamps touched(Arrival request, Stamps stored, boolean last) {
    Stamps next = written(request, stored, last);
    long versionAge = stored.versionAge() + now - stored.loggedAt();
    return new Stamps(epoch, now, next.askedAt(), next.router(), next.routerNanos(), versionAge);
  }

  /**
   * The start of a write by query, as the stamps of a version that was asked for when its request
   * came at the earliest, but for its leeway, written when it came at the latest, and touched by
   * the log's last entry.
   *
   * @param ledFrom when this leader took over. The clock may have lost time until then
   */
  Stamps start(Arrival request, long ledFrom, long lastLoggedAt) {
    Asked asked = asked(request);
    return new Stamps(
        epoch,
        lastLoggedAt,
        asked.earliest() + Math.min(asked.leeway(), WIDEST_WINDOW - WINDOW),
        asked.router(),
        request.earliestNanos(),
        Math.max(0, lastLoggedAt - Math.max(asked.latest(), ledFrom)));
  }
}
