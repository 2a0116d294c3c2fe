package io.evenkeel.replication.log;

import io.evenkeel.replication.Reservation;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.store.ListingId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's half of the lines for ids: see {@link Reservation}. A write waits for the earlier
 * requests of other routers. It cannot wait for its own router's, which may be waiting behind it
 * there, so it <b>steps back</b> for those. Times are on the group's clock.
 */
final class Reservations {
  /**
   * The router of some requests.
   *
   * @param offset about what to add to a time on its clock
   */
  record Router(long id, long offset) {}

  private record Key(long router, Arrived request) {}

  /**
   * @param booked whether its router has asked for it, and so will end it
   */
  private record Place(Key key, long cameAt, long family, boolean booked) {}

  private static final class Line {
    final Map<Key, Place> places = new LinkedHashMap<>();

    /** How many places each family has, so that a long line of one is never walked. */
    final Map<Long, Integer> families = new HashMap<>();

    @Nullable Key first;
    long firstSince;
    boolean backedUp;

    void add(Place place) {
      remove(place.key);
      places.put(place.key, place);
      families.merge(place.family, 1, Integer::sum);
    }

    boolean remove(Key key) {
      Place place = places.remove(key);
      if (place != null) {
        families.computeIfPresent(place.family, (_, count) -> count == 1 ? null : count - 1);
      }
      return place != null;
    }

    /** The place that it has, or else the one that it would get. */
    Place placeOf(Reservation reservation, Router router) {
      var key = new Key(router.id, reservation.request());
      Place place = places.get(key);
      return place != null
          ? place
          : new Place(key, reservation.cameNanos() + router.offset, reservation.family(), false);
    }
  }

  private final Map<ListingId, Line> lines = new LinkedHashMap<>();

  boolean isEmpty() {
    return lines.isEmpty();
  }

  /** Gives it a place, or changes the family of the one that it has. */
  void add(Reservation reservation, Router router) {
    Line line = lines.computeIfAbsent(reservation.listing(), _ -> new Line());
    Place place = line.placeOf(reservation, router);
    line.add(new Place(place.key, place.cameAt, reservation.family(), true));
  }

  /** Gives places to those of the writes that have none, if their ids have lines. */
  void join(List<WriteOp> ops, Router router) {
    for (WriteOp op : ops) {
      Line line = lineOf(op);
      if (line != null) {
        line.add(line.placeOf(Reservation.of(op), router));
      }
    }
  }

  boolean isBooked(WriteOp op, Router router) {
    Line line = lineOf(op);
    return line != null && line.placeOf(Reservation.of(op), router).booked;
  }

  /** Returns whether it had a place. */
  boolean remove(Reservation reservation, long router) {
    Line line = lines.get(reservation.listing());
    boolean had = line != null && line.remove(new Key(router, reservation.request()));
    if (line != null && line.places.isEmpty()) {
      lines.remove(reservation.listing());
    }
    return had;
  }

  /** How many of a part's writes, from its start, have nobody to wait for. */
  int freeAmong(List<WriteOp> ops, Router router) {
    for (int at = 0; at < ops.size() && !lines.isEmpty(); at++) {
      if (aheadOf(ops.get(at), router) != null) {
        return at;
      }
    }
    return ops.size();
  }

  /** The first of the places that the write has to wait for. */
  private @Nullable Place aheadOf(WriteOp op, Router router) {
    Line line = lineOf(op);
    if (line == null) {
      return null;
    }
    Place own = line.placeOf(Reservation.of(op), router);
    if ((line.backedUp && own.family == Reservation.PLAIN)
        || line.families.keySet().stream()
            .allMatch(each -> Reservation.mayPass(own.family, each))) {
      return null;
    }
    return line.places.values().stream()
        .filter(
            each ->
                each.key.router == router.id
                    ? each.booked && canStepBack(op) && wouldMakeLate(own, each)
                    : each.cameAt < own.cameAt)
        .filter(each -> !Reservation.mayPass(own.family, each.family))
        .min(Comparator.comparingLong(Place::cameAt))
        .orElse(null);
  }

  /** Whether its router has made it from a listing that it read, and can do so again. */
  static boolean canStepBack(WriteOp op) {
    WriteOp.Arrival request = op.arrival();
    return request != null
        && request.yields()
        && request.retries() != null
        && (op.fields() != null || op.basis() != null);
  }

  /** It goes by their router's clock, on which that router puts them in the same order. */
  private static boolean wouldMakeLate(Place place, Place other) {
    Arrived request = place.key.request;
    Arrived earlier = other.key.request;
    return request.middleNanos() - earlier.middleNanos() > 0
        && request.latestNanos() - earlier.earliestNanos() > Timing.WINDOW;
  }

  /**
   * Whether a part's first write has to wait for a request that is, or came after, another of the
   * part's router. A router has one part of an id under way, so they would wait for each other.
   */
  boolean isInTheWay(List<WriteOp> ops, Router router) {
    Place ahead = aheadOf(ops.getFirst(), router);
    return ahead != null
        && ops.stream()
            .map(this::lineOf)
            .distinct()
            .flatMap(line -> line == null ? null : line.places.values().stream())
            .anyMatch(each -> each.key.router == router.id && each.cameAt <= ahead.cameAt);
  }

  private @Nullable Line lineOf(WriteOp op) {
    return Reservation.isNeededBy(op) ? lines.get(new ListingId(op.indexId(), op.id())) : null;
  }

  /**
   * Drops the places of old requests, and those of a router that keeps a line standing. Returns
   * whether some write may now be free.
   */
  boolean forgetOld(long now) {
    boolean freed = false;
    for (Line line : lines.values()) {
      Place oldest = Collections.min(line.places.values(), Comparator.comparingLong(Place::cameAt));
      boolean backedUp = now - oldest.cameAt > Timing.BACKED_UP;
      freed |= backedUp && !line.backedUp;
      line.backedUp = backedUp;
      Key first = oldest.key;
      line.firstSince = first.equals(line.first) ? line.firstSince : now;
      line.first = first;
      boolean stands = now - line.firstSince > Timing.LONGEST_TURN;
      for (Place place : List.copyOf(line.places.values())) {
        if (now - place.cameAt > Timing.LONGEST_IN_LINE
            || (stands && place.key.router == first.router)) {
          freed |= line.remove(place.key);
        }
      }
    }
    lines.values().removeIf(line -> line.places.isEmpty());
    return freed;
  }
}
