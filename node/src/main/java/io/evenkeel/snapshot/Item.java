package io.evenkeel.snapshot;

import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import org.jspecify.annotations.Nullable;

/** What a repository keeps of a listing, or with no source, of a tombstone. */
public record Item(String id, long version, boolean external, byte @Nullable [] source) {
  public static Item of(Listing listing) {
    return new Item(listing.id(), listing.version(), listing.external(), listing.source());
  }

  public long hash() {
    return Hashes.of(id);
  }

  /** About what it takes in memory. */
  public long bytes() {
    return 64L + id.length() + (source == null ? 0 : source.length);
  }
}
