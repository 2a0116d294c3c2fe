package io.evenkeel.replication.client;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.Wanted;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The hits that a router has shown lately: one version of each id, as the excerpt last asked for. A
 * version never changes, so a search that finds it again asks nobody. Confined to one thread.
 */
final class ListingCache {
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
    if (in.readUnsigned() != excerptNumber
        || in.readUnsigned() != indexId
        || in.readUnsigned() != wanted.term()
        || in.readUnsigned() != wanted.seqNo()
        || !in.readString().equals(wanted.id())) {
      return null;
    }
    var listing =
        new Listing(
            indexId,
            hash,
            wanted.id(),
            in.readBytes(),
            in.readUnsigned(),
            in.readByte() != 0,
            wanted.seqNo(),
            wanted.term(),
            in.readSignedInt(),
            Owner.of(in.readSignedInt()));
    // A listing that is still in use is written again before the ring comes round to it.
    if (ring.isOld(address)) {
      put(listing, excerptNumber);
    }
    return listing;
  }

  /** An entry has what names the version, and then what a hit can show of it. */
  void put(Listing listing, long excerptNumber) {
    byte[] source = requireNonNull(listing.source());
    if (source.length < ByteRing.LARGEST_ENTRY) {
      entry.clear();
      entry.writeUnsigned(excerptNumber);
      entry.writeUnsigned(listing.indexId());
      entry.writeUnsigned(listing.term());
      entry.writeUnsigned(listing.seqNo());
      entry.writeString(listing.id());
      entry.writeBytes(source);
      entry.writeUnsigned(listing.version());
      entry.writeByte(listing.external() ? 1 : 0);
      entry.writeSigned(listing.mappingVersion());
      entry.writeSigned(listing.owner().server());
      ring.put(listing.hash() ^ listing.indexId(), entry.view());
    }
  }
}
