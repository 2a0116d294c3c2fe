package io.evenkeel.replication;

import io.evenkeel.store.Listing;
import io.evenkeel.store.Place;

/**
 * Where a request came among the versions of one index and group. It holds for as long as the
 * request runs, whoever leads.
 *
 * @param doubtful no version before this is the work of a request that came well after it
 * @param later every version from this on was logged after it came
 */
public record Horizon(Place doubtful, Place later) {
  public boolean mayPrecede(Listing version) {
    return Place.of(version).compareTo(doubtful) >= 0;
  }

  /** Whether the listing was surely added after the request came. */
  public boolean precedesAllOf(Listing listing) {
    return Place.of(listing).compareTo(later) >= 0 && listing.version() == 1 && !listing.external();
  }
}
