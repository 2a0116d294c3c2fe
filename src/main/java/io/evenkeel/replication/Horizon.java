package io.evenkeel.replication;

import io.evenkeel.store.Listing;
import io.evenkeel.store.Place;
import java.util.List;

/**
 * Where a request came among the versions of one index and group. It holds for as long as the
 * request runs, whoever leads.
 *
 * @param doubtful the versions before {@code later} that may be the work of requests that came well
 *     after it
 * @param later every version from this on was logged after it came
 */
public record Horizon(List<Span> doubtful, Place later) {
  /** The places from one up to just before another. */
  public record Span(Place from, Place to) {}

  public boolean mayPrecede(Listing version) {
    Place place = Place.of(version);
    return place.compareTo(later) >= 0
        || doubtful.stream()
            .anyMatch(span -> place.compareTo(span.from) >= 0 && place.compareTo(span.to) < 0);
  }

  /** Whether the listing was surely added after the request came. */
  public boolean precedesAllOf(Listing listing) {
    return Place.of(listing).compareTo(later) >= 0 && listing.version() == 1 && !listing.external();
  }
}
