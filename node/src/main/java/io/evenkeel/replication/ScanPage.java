package io.evenkeel.replication;

import io.evenkeel.store.Listing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of an index's listings and tombstones. It may be empty although more follow.
 *
 * @param next the hash at which to go on, or null at the end of the range
 */
public record ScanPage(List<Listing> listings, @Nullable Long next) {
  public ScanPage withoutTombstones() {
    return new ScanPage(listings.stream().filter(listing -> !listing.deleted()).toList(), next);
  }
}
