package io.evenkeel.replication.log;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import io.evenkeel.store.RequestId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The parts that wait on one server for a turn or for room in one index. Only those at the front
 * are {@link Parked}, with attempts that their routers must renew. The others are declined, and
 * called when the front has room. So the cost of a load does not depend on how much of it waits.
 *
 * <p>The front shrinks while parts must be renewed before their turns come. A slow server would
 * otherwise spend all its time on renewals.
 *
 * <p>A part that has long lacked room may need the writes behind it to make some. It steps aside,
 * where it stays parked, or to the back of the line if many have done so.
 */
final class Waitlist {
  /**
   * The most weight of the front, and of those aside. It keeps the placer busy while more are
   * called.
   */
  private static final int MOST_WEIGHT = 128;

  private static final int LEAST_WEIGHT = 16;

  /** A part weighs as many as its writes, up to this. */
  private static final int HEAVIEST = 4;

  /**
   * A part that is called must come this soon, unless others have taken longer. Thousands may have
   * been given up by their routers.
   */
  private static final long CALL_KEPT = 200 * Timing.MILLI;

  /** That of a part that is parked or called. */
  private static final class Seat {
    final int weight;
    final long sinceNanos;
    long untilNanos;
    OptionalLong lacksRoomSince = OptionalLong.empty();
    boolean aside;

    Seat(int weight, long sinceNanos) {
      this.sinceNanos = sinceNanos;
      this.weight = weight;
    }
  }

  private record Place(Part part, long sinceNanos, long number, Consumer<Obstacle> tell) {}

  /** When a place's router last heard of it. */
  private record Told(Place place, long atNanos) {}

  private final Clock clock;
  private final TreeSet<Place> line =
      new TreeSet<>(
          ((Comparator<Place>) (one, other) -> Long.signum(one.sinceNanos - other.sinceNanos))
              .thenComparingLong(Place::number));

  private final Map<RequestId, Seat> seats = new HashMap<>();

  /** Oldest first. */
  private final LinkedHashMap<RequestId, Told> told = new LinkedHashMap<>();

  /** When the parts that have yet to come were called, oldest first. */
  private final LinkedHashMap<RequestId, Long> called = new LinkedHashMap<>();

  /** About the longest that the last few took to come. */
  private long returnNanos;

  private int frontLimit = MOST_WEIGHT;
  private int frontWeight;
  private int asideWeight;
  private long added;
  private long movedAtNanos;

  Waitlist(Clock clock) {
    this.clock = clock;
    movedAtNanos = clock.nowNanos() - 1;
  }

  /**
   * Takes a part that has to wait, unless it may be parked. Its router is then told {@link
   * Obstacle#WAITLISTED} now and then, and at last something else.
   *
   * @param lacksRoom false if it lacks only its turn
   */
  boolean takes(Part part, long sinceNanos, boolean lacksRoom, Consumer<Obstacle> tell) {
    long now = clock.nowNanos();
    leaveLine(part);
    Long calledNanos = called.remove(part.request());
    if (calledNanos != null) {
      returnNanos = Math.max(now - calledNanos, returnNanos - returnNanos / 16);
    }
    Seat seat = seats.get(part.request());
    if (seat == null ? !hasSeatFor(sinceNanos) : !lacksRoom && givesUp(part, seat)) {
      joinLine(part, sinceNanos, tell);
      return true;
    }

    seat = seat == null ? seat(part) : seat;
    seat.untilNanos = now + Timing.LONGEST_PARKING + Math.max(Timing.PLACE_KEPT, callKept());
    if (lacksRoom && seat.lacksRoomSince.isEmpty()) {
      seat.lacksRoomSince = OptionalLong.of(now);
    }
    if (!lacksRoom
        || seat.aside
        || line.isEmpty()
        || now - seat.lacksRoomSince.getAsLong() < Timing.LONGEST_PARKING) {
      return false;
    }

    if (asideWeight < MOST_WEIGHT) {
      seat.aside = true;
      frontWeight -= seat.weight;
      asideWeight += seat.weight;
    } else {
      seats.remove(part.request());
      vacate(seat);
      joinLine(part, now, tell);
    }
    return !seat.aside;
  }

  /** Shrinks the front if the part has long lacked its turn, and unseats it if that is too full. */
  private boolean givesUp(Part part, Seat seat) {
    if (seat.lacksRoomSince.isPresent()
        || clock.nowNanos() - seat.sinceNanos < Timing.LONGEST_PARKING) {
      return false;
    }
    frontLimit = Math.max(LEAST_WEIGHT, frontLimit - seat.weight);
    if (frontWeight <= frontLimit) {
      return false;
    }
    seats.remove(part.request());
    frontWeight -= seat.weight;
    return true;
  }

  private long callKept() {
    return Math.clamp(2 * returnNanos, CALL_KEPT, Timing.WAITLIST_NEWS);
  }

  /** The rest of a part that was logged may come while the front is full of later ones. */
  private boolean hasSeatFor(long sinceNanos) {
    return line.isEmpty()
        ? frontWeight < frontLimit
        : sinceNanos - line.first().sinceNanos < 0 && frontWeight < 2 * frontLimit;
  }

  /** Hears that some of a part's writes have been logged. */
  void logged(Part part) {
    Seat seat = seats.remove(part.request());
    if (seat != null) {
      vacate(seat);
      movedAtNanos = clock.nowNanos();
      callNext();
    }
  }

  /** If the line has stood still, its parts go back to their routers, which may give them up. */
  void tick() {
    long now = clock.nowNanos();
    for (var each = seats.values().iterator(); each.hasNext(); ) {
      Seat seat = each.next();
      if (now - seat.untilNanos > 0) {
        each.remove();
        vacate(seat);
      }
    }
    while (!called.isEmpty() && now - called.firstEntry().getValue() > Timing.WAITLIST_NEWS) {
      called.pollFirstEntry();
    }
    callNext();
    while (!told.isEmpty() && now - told.firstEntry().getValue().atNanos >= Timing.WAITLIST_NEWS) {
      Told oldest = told.firstEntry().getValue();
      Place place = oldest.place;
      if (hasMovedSince(oldest)) {
        told.putLast(place.part.request(), new Told(place, now));
        place.tell.accept(Obstacle.WAITLISTED);
      } else {
        leaveLine(place.part);
        place.tell.accept(Obstacle.UNEVEN);
      }
    }
  }

  boolean isEmpty() {
    return seats.isEmpty() && line.isEmpty();
  }

  /** Calling many at once lets one router's parts share a message. */
  private void callNext() {
    if (frontWeight <= frontLimit / 2) {
      while (frontWeight < frontLimit && !line.isEmpty()) {
        Place next = line.removeFirst();
        Told last = requireNonNull(told.remove(next.part.request()));
        seat(next.part).untilNanos = clock.nowNanos() + callKept();
        called.putLast(next.part.request(), clock.nowNanos());
        next.tell.accept(hasMovedSince(last) ? Obstacle.QUEUED : Obstacle.UNEVEN);
      }
    }
  }

  private boolean hasMovedSince(Told last) {
    return movedAtNanos - last.atNanos >= 0;
  }

  private Seat seat(Part part) {
    var seat = new Seat(Math.min(part.ops().size(), HEAVIEST), clock.nowNanos());
    seats.put(part.request(), seat);
    frontWeight += seat.weight;
    return seat;
  }

  private void vacate(Seat seat) {
    frontLimit = Math.min(MOST_WEIGHT, frontLimit + seat.weight);
    if (seat.aside) {
      asideWeight -= seat.weight;
    } else {
      frontWeight -= seat.weight;
    }
  }

  private void joinLine(Part part, long sinceNanos, Consumer<Obstacle> tell) {
    var place = new Place(part, sinceNanos, added++, tell);
    line.add(place);
    told.put(part.request(), new Told(place, clock.nowNanos()));
  }

  private void leaveLine(Part part) {
    Told left = told.remove(part.request());
    if (left != null) {
      line.remove(left.place);
    }
  }
}
