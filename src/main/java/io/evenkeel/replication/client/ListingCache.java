package io.evenkeel.replication.client;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.Wanted;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The hits that a router has shown lately: one version of each id, as the excerpt last asked for. A
 * version never changes, so a search that finds it again asks nobody. Confined to one thread.
 */
final class ListingCache {
  private static final Codec<Listing> LISTINGS = Codec.of(Listing.class);

  private final ByteRing ring;
  private final ByteWriter entry = new ByteWriter();

  ListingCache(long bytes) {
    ring = new ByteRing(bytes);
  }

  /** Makes finding the ids with those hashes quicker. It takes the array over. */
  void prefetch(long indexId, long[] hashes) {
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] ^= indexId;
    }
    ring.prefetch(hashes);
  }

  @Nullable Listing find(long indexId, Wanted wanted, long hash, long excerptNumber) {
    long address = wanted.namesAVersion() ? ring.find(hash ^ indexId) : ByteRing.NOWHERE;
    if (address == ByteRing.NOWHERE) {
      return null;
    }
    ByteReader in = ring.read(address);
    if (in.readUnsigned() != excerptNumber) {
      return null;
    }
    Listing listing = LISTINGS.read(in);
    if (listing.indexId() != indexId
        || !listing.id().equals(wanted.id())
        || !listing.isVersion(wanted.term(), wanted.seqNo())) {
      return null;
    }
    // A listing that is still in use is written again before the ring comes round to it.
    if (ring.isOld(address)) {
      put(listing, excerptNumber);
    }
    return listing;
  }

  void put(Listing listing, long excerptNumber) {
    if (requireNonNull(listing.source()).length < ByteRing.LARGEST_ENTRY) {
      entry.clear();
      entry.writeUnsigned(excerptNumber);
      LISTINGS.write(entry, listing);
      ring.put(listing.hash() ^ listing.indexId(), entry.view());
    }
  }
}
