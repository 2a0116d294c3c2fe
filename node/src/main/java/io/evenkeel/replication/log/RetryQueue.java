package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each router its turn at a busy id. A part that is declined because of a newer write takes a
 * place here. Until it is back, it holds up the parts with any of its ids that came after its
 * router was told, since only those would overtake it again. So all that wait together are logged
 * within one round trip, in any order.
 *
 * <p>A router has one write to an id under way, so its next part takes over the place of one that
 * it gave up. Times are on the group's clock.
 */
final class RetryQueue {
  /** With no ids, it wants them all. */
  private record Place(RequestId request, Set<ListingId> ids, long cameAt, long toldAt) {
    boolean overlaps(Part part) {
      return ids.isEmpty() || part.settlesAll() || idsOf(part).anyMatch(ids::contains);
    }

    boolean isOf(Part part) {
      return request.router() == part.request().router()
          && ids.isEmpty() == part.settlesAll()
          && overlaps(part);
    }
  }

  private final List<Place> places = new ArrayList<>();

  /** When an earlier attempt at this very part was first tried, or else {@code now}. */
  long cameAt(Part part, long now) {
    for (Place place : places) {
      if (place.request.equals(part.request())) {
        return place.cameAt;
      }
    }
    return now;
  }

  /** Whether logging a part that came then could overtake one that is being sent again. */
  boolean holdsUp(Part part, long cameAt) {
    for (Place place : places) {
      if (place.toldAt < cameAt && !place.isOf(part) && place.overlaps(part)) {
        return true;
      }
    }
    return false;
  }

  /** Keeps a place for a part whose router is told to send it again no sooner than that. */
  void keep(Part part, long cameAt, long toldAt) {
    remove(part);
    places.add(new Place(part.request(), idsOf(part).collect(Collectors.toSet()), cameAt, toldAt));
  }

  void remove(Part part) {
    places.removeIf(place -> place.isOf(part));
  }

  void forgetOld(long now) {
    places.removeIf(place -> now - place.toldAt > Timing.PLACE_KEPT);
  }

  private static Stream<ListingId> idsOf(Part part) {
    return Stream.concat(part.ops().stream().map(WriteOp::id), part.settled().stream())
        .map(id -> new ListingId(part.indexId(), id));
  }
}
