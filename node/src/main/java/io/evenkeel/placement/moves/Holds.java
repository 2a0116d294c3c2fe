package io.evenkeel.placement.moves;

import io.evenkeel.placement.moves.KnownListings.Known;
import io.evenkeel.runtime.Clock;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The listings of one group whose writes wait, because they are about to leave their server. A move
 * claims room for one version's words, and is dropped if a later version is logged first. A listing
 * that is edited often would otherwise never leave. Thread-safe.
 */
final class Holds {
  /** A batch that is not published, as while the coordinators are down, holds nothing for long. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(1).toNanos();

  private record Held(Map<ListingId, Integer> owners, long sinceNanos) {}

  private final Clock clock;
  private volatile Held held = new Held(Map.of(), 0);

  Holds(Clock clock) {
    this.clock = clock;
  }

  /** Holds these listings, and releases all others. */
  void only(List<Known> listings) {
    var owners = new HashMap<ListingId, Integer>();
    listings.forEach(listing -> owners.put(listing.id(), listing.owner()));
    held = new Held(owners, clock.nowNanos());
  }

  /** Whether a write that replaces this listing must wait. Logging its move ends that. */
  boolean has(Listing logged) {
    Held now = held;
    Integer leaving = now.owners.isEmpty() ? null : now.owners.get(logged.fullId());
    return leaving != null
        && leaving == logged.owner().server()
        && clock.nowNanos() - now.sinceNanos < LONGEST_NANOS;
  }
}
