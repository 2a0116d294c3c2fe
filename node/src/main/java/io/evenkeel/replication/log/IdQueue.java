package io.evenkeel.replication.log;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.ListingId;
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
 * Gives each router its turn at a busy id. A part waits here, at no cost, behind two kinds of part
 * that have one of its ids:
 *
 * <ul>
 *   <li>One that is <b>claiming</b> room. A claim is for one version, so any other write would void
 *       it.
 *   <li>One that was declined because of a newer write, or has lost a race that its router will run
 *       again, and keeps a <b>place</b> until it is back. That holds up only the parts that came
 *       after its router was told, since only those would overtake it again.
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

    /** Null if it could not be logged just now. */
    CoalescedEdits.@Nullable Rider asRider();
  }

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

  /**
   * @param retried the write that it is kept for, or null if it is for the part itself
   */
  private record Place(Want want, long cameAt, long toldAt, WriteOp.@Nullable Chain retried) {
    /** A plain write waits for no retry, since other updates could pass it meanwhile. */
    boolean holdsUp(Contender contender) {
      return toldAt < contender.cameAt()
          && (retried == null || !contender.part().ops().stream().allMatch(WriteOp::isPlain));
    }

    boolean isTakenBy(Part part, Want other) {
      return other.replaces(want)
          && (retried == null
              || (!other.request.equals(want.request)
                  && part.ops().stream().map(WriteOp::chain).anyMatch(retried::equals)));
    }
  }

  private record Waiting(Want want, Placer.Waiter waiter) {}

  private final List<Place> places = new ArrayList<>();
  private final Map<Contender, Want> claiming = new LinkedHashMap<>();
  private final Map<Contender, Waiting> waiting = new LinkedHashMap<>();

  /**
   * When an earlier attempt at this very part was first tried, or else {@code now}. A part that a
   * retry may wait behind in its router counts as that retry.
   */
  long cameAt(Part part, long now) {
    for (Place place : places) {
      if (place.retried == null
          ? place.want.request.equals(part.request())
          : new Want(part).replaces(place.want)) {
        return place.cameAt;
      }
    }
    return now;
  }

  /** Whether it must wait. If so, that try is woken in its turn. */
  boolean holdsUp(Contender contender, Placer.Waiter waiter) {
    waiting.remove(contender);
    if ((places.isEmpty() && claiming.isEmpty()) || claiming.containsKey(contender)) {
      return false;
    }
    var want = new Want(contender.part());
    boolean held = isHeld(contender, want);
    if (held) {
      waiting.put(contender, new Waiting(want, waiter));
    }
    return held;
  }

  private boolean isHeld(Contender contender, Want want) {
    // A barrier voids no claim, and in a load some part is always claiming.
    return isBehindAPlace(contender, want)
        || (!contender.part().isBarrier()
            && claiming.values().stream().anyMatch(each -> each.isInTheWayOf(want)));
  }

  private boolean isBehindAPlace(Contender contender, Want want) {
    return places.stream()
        .anyMatch(place -> place.holdsUp(contender) && place.want.isInTheWayOf(want));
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
        .flatMap(each -> Stream.ofNullable(each.getKey().asRider()))
        .toList();
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** Keeps a place for a part whose router is told now to send it again. */
  void keepPlace(Part part, long cameAt, long now) {
    var want = new Want(part);
    if (places.removeIf(place -> place.retried == null && want.replaces(place.want))) {
      wake();
    }
    places.add(new Place(want, cameAt, now, null));
  }

  /** The same for those of a logged part's writes that its router is to make again. */
  void keepPlaces(Part part, Set<WriteOp.Chain> retried, long cameAt, long now) {
    for (WriteOp.Chain each : retried) {
      var want = new Want(part.request(), Set.of(new ListingId(each.indexId(), each.id())));
      places.add(new Place(want, cameAt, now, each));
    }
  }

  void givePlaceUp(Part part) {
    if (!places.isEmpty()) {
      var want = new Want(part);
      if (places.removeIf(place -> place.isTakenBy(part, want))) {
        wake();
      }
    }
  }

  void forgetOld(long now) {
    if (places.removeIf(place -> now - place.toldAt > Timing.PLACE_KEPT)) {
      wake();
    }
  }

  /** Of the edits at the head, the last goes first, since it can take the others along. */
  private void wake() {
    if (waiting.isEmpty()) {
      return;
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
