package io.evenkeel.replication.log;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.ClientMessage.Booking;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Reservation;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.RequestId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each router its turn at a busy id. A part waits here, at no cost, behind three kinds of
 * write that have one of its ids:
 *
 * <ul>
 *   <li>One that is <b>claiming</b> room. A claim is for one version, so any other write would void
 *       it.
 *   <li>One that was declined because of a newer write, and keeps a <b>place</b> until it is back.
 *       That holds up only the parts that came after its router was told, since only those would
 *       overtake it again.
 *   <li>One that came first, is still in its router, and has {@link Reservations reserved} the id.
 * </ul>
 *
 * <p>The edits that have waited together are then {@link CoalescedEdits}. A router has one write to
 * an id under way, so its next part takes over the place of one that it gave up. Times are on the
 * group's clock.
 */
final class IdQueue {
  /** An attempt at a part. */
  interface Contender {
    Part part();

    /** When its part was first tried, in this attempt or an earlier one. */
    long cameAt();

    /** By when the request of its last write had reached its router. */
    long askedAt();

    Reservations.Router router();

    /** Null if it could not be logged just now. */
    CoalescedEdits.@Nullable Rider asRider();
  }

  /**
   * @param stepsBack whether its writes are all to be passed over, so that their router starts them
   *     again in their turn
   */
  record Turn(Part part, boolean stepsBack) {}

  /** With no ids, it wants them all. */
  private record Want(RequestId request, Set<ListingId> ids) {
    Want(Part part) {
      this(
          part.request(),
          Stream.concat(part.ops().stream().map(WriteOp::id), part.settled().stream())
              .map(id -> new ListingId(part.indexId(), id))
              .collect(Collectors.toSet()));
    }

    boolean overlaps(Want other) {
      return ids.isEmpty() || other.ids.isEmpty() || !Collections.disjoint(ids, other.ids);
    }

    boolean replaces(Want other) {
      return request.router() == other.request.router()
          && ids.isEmpty() == other.ids.isEmpty()
          && overlaps(other);
    }

    boolean isInTheWayOf(Want other) {
      return overlaps(other) && !other.replaces(this);
    }
  }

  private record Place(Want want, long cameAt, long toldAt) {}

  private record Waiting(Want want, Placer.Waiter waiter) {}

  private final Reservations reservations = new Reservations();
  private final List<Place> places = new ArrayList<>();
  private final Map<Contender, Want> claiming = new LinkedHashMap<>();
  private final Map<Contender, Waiting> waiting = new LinkedHashMap<>();

  /** When an earlier attempt at this very part was first tried, or else {@code now}. */
  long cameAt(Part part, long now) {
    for (Place place : places) {
      if (place.want.request.equals(part.request())) {
        return place.cameAt;
      }
    }
    return now;
  }

  /** Whether it must wait. If so, that try is woken in its turn. */
  boolean holdsUp(Contender contender, Placer.Waiter waiter) {
    waiting.remove(contender);
    if ((places.isEmpty() && claiming.isEmpty() && reservations.isEmpty())
        || claiming.containsKey(contender)) {
      return false;
    }
    var want = new Want(contender.part());
    if (isBehindAReservation(contender)) {
      givePlaceUp(contender.part()); // Or it would hold up the write that it waits for.
    }
    boolean held = isHeld(contender, want);
    if (held) {
      reservations.join(contender.part().ops(), contender.router());
      waiting.put(contender, new Waiting(want, waiter));
    }
    return held;
  }

  private boolean isHeld(Contender contender, Want want) {
    // A barrier voids no claim, and in a load some part is always claiming.
    return isBehindAPlace(contender, want)
        || isBehindAReservation(contender)
        || (!contender.part().isBarrier()
            && claiming.values().stream().anyMatch(each -> each.isInTheWayOf(want)));
  }

  private boolean isBehindAPlace(Contender contender, Want want) {
    return places.stream()
        .anyMatch(place -> place.toldAt < contender.cameAt() && place.want.isInTheWayOf(want));
  }

  private boolean isBehindAReservation(Contender contender) {
    return lacksTurn(contender)
        && !reservations.isInTheWay(contender.part().ops(), contender.router());
  }

  private boolean lacksTurn(Contender contender) {
    List<WriteOp> ops = contender.part().ops();
    return !ops.isEmpty() && reservations.freeAmong(ops.subList(0, 1), contender.router()) == 0;
  }

  private int freeWritesOf(Contender contender) {
    return reservations.freeAmong(contender.part().ops(), contender.router());
  }

  /**
   * What is to be decided now of a part that is not held up: its writes before the first that is.
   * If that is its very first, then it cannot wait, and its updates step back if they can.
   */
  Turn turnOf(Contender contender) {
    Part part = contender.part();
    List<WriteOp> ops = part.ops();
    int free = freeWritesOf(contender);
    int updates = free > 0 ? 0 : (int) ops.stream().takeWhile(Reservations::canStepBack).count();
    int taken = Math.max(1, free + updates);
    if (taken >= ops.size()) {
      return new Turn(part, updates > 0);
    }
    reservations.join(ops.subList(taken, ops.size()), contender.router());
    return new Turn(part.carrying(ops.subList(0, taken)), updates > 0);
  }

  void book(Booking booking, Reservations.Router router) {
    if (booking.ends()) {
      var _ = reservations.remove(booking.reservation(), router.id());
    } else {
      reservations.add(booking.reservation(), router);
    }
    wake(); // Even a new one can show that a part is in the way.
  }

  /** Ends the reservations of a part's writes, but for those that its router is to make again. */
  void logged(Contender contender, Receipt receipt, Set<WriteOp.Chain> retried) {
    boolean ended = false;
    for (int at = 0; at < receipt.items().size() && !reservations.isEmpty(); at++) {
      WriteOp op = contender.part().ops().get(at);
      if (Reservation.isNeededBy(op)
          && !receipt.items().get(at).equals(Receipt.Item.DEFERRED)
          && !(retried.contains(op.chain()) && reservations.isBooked(op, contender.router()))) {
        ended |= reservations.remove(Reservation.of(op), contender.router().id());
      }
    }
    if (ended) {
      wake();
    }
  }

  /** Notes that it waits for the answer to a claim, or for something as brief. */
  void claims(Contender contender) {
    claiming.computeIfAbsent(contender, _ -> new Want(contender.part()));
  }

  /** Notes that it neither claims nor waits here any more, and says whether it waited. */
  boolean leave(Contender contender) {
    if (claiming.remove(contender) != null) {
      wake();
    }
    return waiting.remove(contender) != null;
  }

  /** Ends the wait of one that has been logged as a rider. */
  void dismiss(Contender rider) {
    var _ = requireNonNull(waiting.remove(rider)).waiter.wake();
  }

  /** Those that wait to edit only that listing, and could do so now, in the order of arrival. */
  List<CoalescedEdits.Rider> ridersFor(ListingId id) {
    return inOrder()
        .filter(each -> CoalescedEdits.mayRide(each.getKey().part()))
        .filter(each -> each.getValue().want.ids.contains(id))
        .filter(each -> !isBehindAPlace(each.getKey(), each.getValue().want))
        .filter(each -> freeWritesOf(each.getKey()) == each.getKey().part().ops().size())
        .flatMap(each -> Stream.ofNullable(each.getKey().asRider()))
        .toList();
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** Keeps a place for a part whose router is told now to send it again. */
  void keepPlace(Contender contender, long now) {
    Part part = contender.part();
    long cameAt = contender.cameAt();
    if (!part.bulk()) {
      reservations.join(part.ops(), contender.router());
    }
    var want = new Want(part);
    if (places.removeIf(place -> want.replaces(place.want))) {
      wake();
    }
    places.add(new Place(want, cameAt, now));
  }

  void givePlaceUp(Part part) {
    if (!places.isEmpty()) {
      var want = new Want(part);
      if (places.removeIf(place -> want.replaces(place.want))) {
        wake();
      }
    }
  }

  void forgetOld(long now) {
    boolean freed = reservations.forgetOld(now);
    if (places.removeIf(place -> now - place.toldAt > Timing.PLACE_KEPT) || freed) {
      wake();
    }
  }

  /** Of the edits at the head, the last goes first, since it can take the others along. */
  private void wake() {
    if (waiting.isEmpty()) {
      return;
    }
    for (var each : waiting.entrySet()) {
      if (!places.isEmpty() && isBehindAReservation(each.getKey())) {
        places.removeIf(place -> each.getValue().want.replaces(place.want));
      }
    }
    var free =
        new ArrayList<>(
            inOrder().filter(each -> !isHeld(each.getKey(), each.getValue().want)).toList());
    int edits =
        (int) free.stream().takeWhile(each -> CoalescedEdits.mayRide(each.getKey().part())).count();
    Collections.rotate(free.subList(0, edits), 1);
    for (var each : free) {
      var _ = each.getValue().waiter.wake();
    }
  }

  private Stream<Map.Entry<Contender, Waiting>> inOrder() {
    return waiting.entrySet().stream()
        .sorted(Comparator.comparingLong(each -> each.getKey().askedAt()));
  }
}
