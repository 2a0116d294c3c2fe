package io.evenkeel.placement;

import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.util.function.Supplier;

/**
 * A record of the store, as the planner sees it.
 *
 * @param settledGeneration a listing that moved later than this stays where it is for now
 */
record StoredListing(Listing listing, long settledGeneration, Supplier<long[]> analysis)
    implements Movable {

  static long[] wordsOf(Listing listing, Schema schema) {
    byte[] source = listing.source();
    return source == null ? new long[0] : schema.wordHashes(source, listing.mappingVersion());
  }

  @Override
  public int owner() {
    boolean free = !listing.deleted() && listing.owner().generation() <= settledGeneration;
    return free ? listing.owner().server() : STAYS;
  }

  @Override
  public long idHash() {
    return listing.hash();
  }

  @Override
  public long[] words() {
    return analysis.get();
  }
}
