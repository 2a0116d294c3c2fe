package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.ListingId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives a slow router its turn at a busy id. A part that is declined because of a newer write takes
 * a place here, and later parts with any of its ids wait behind it. A router has one write to an id
 * under way, so its next part takes over the place of one that it gave up. Only progress depends on
 * the queue.
 */
final class RetryQueue {
  /** With no ids, it wants them all. */
  private record Place(long router, Set<ListingId> ids, long askedNanos) {
    boolean overlaps(Part part) {
      return ids.isEmpty() || part.settlesAll() || idsOf(part).anyMatch(ids::contains);
    }

    boolean isOf(Part part) {
      return router == part.request().router()
          && ids.isEmpty() == part.settlesAll()
          && overlaps(part);
    }
  }

  private final List<Place> places = new ArrayList<>();

  /** How many parts it must wait for. */
  long placesAhead(Part part) {
    return ahead(part).filter(place -> place.overlaps(part)).count();
  }

  /** Keeps the part's place, or gives it the last. */
  void keep(Part part, long nowNanos) {
    int ahead = (int) ahead(part).count();
    remove(part);
    Set<ListingId> ids = idsOf(part).collect(Collectors.toSet());
    places.add(ahead, new Place(part.request().router(), ids, nowNanos));
  }

  void remove(Part part) {
    places.removeIf(place -> place.isOf(part));
  }

  void forgetOld(long nowNanos) {
    places.removeIf(place -> nowNanos - place.askedNanos > Timing.PLACE_KEPT);
  }

  private Stream<Place> ahead(Part part) {
    return places.stream().takeWhile(place -> !place.isOf(part));
  }

  private static Stream<ListingId> idsOf(Part part) {
    return Stream.concat(part.ops().stream().map(WriteOp::id), part.settled().stream())
        .map(id -> new ListingId(part.indexId(), id));
  }
}
