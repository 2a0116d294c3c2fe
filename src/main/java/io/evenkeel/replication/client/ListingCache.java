package io.evenkeel.replication.client;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.ClientMessage.Finding;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The listings that a router has fetched lately, each as the excerpt last asked for. None is shown
 * until a member has confirmed, for that very read, that it is unchanged. So the cache saves a disk
 * read and the bytes, not the check. Confined to one thread.
 */
final class ListingCache {
  private static final Codec<Listing> LISTINGS = Codec.of(Listing.class);

  /**
   * A listing, and the group's epoch and commit at which it was last known to be the newest.
   *
   * @param address where it is in the ring
   */
  record Kept(ReadResult.Found found, long epoch, long position, long address) {}

  private final ByteRing ring;
  private final ByteWriter entry = new ByteWriter();

  ListingCache(long bytes) {
    ring = new ByteRing(bytes);
  }

  @Nullable Kept find(long indexId, String id, long hash, long excerptNumber) {
    long address = ring.find(hash);
    if (address == ByteRing.NOWHERE) {
      return null;
    }
    ByteReader in = ring.read(address);
    long position = in.readLong();
    long epoch = in.readUnsigned();
    if (in.readUnsigned() != excerptNumber) {
      return null;
    }
    Listing listing = LISTINGS.read(in);
    return listing.indexId() == indexId && listing.id().equals(id)
        ? new Kept(new ReadResult.Found(listing), epoch, position, address)
        : null;
  }

  /** Learns from a finding, and returns the result that it stands for. */
  ReadResult resolve(long excerptNumber, @Nullable Kept offered, Finding finding) {
    ReadResult result = finding.result();
    if (result instanceof ReadResult.Found found) {
      put(found.listing(), excerptNumber, finding);
    }
    if (result != null) {
      return result;
    }
    // A listing that is still in use is written again before the ring comes round to it.
    if (ring.isOld(requireNonNull(offered).address)) {
      put(offered.found.listing(), excerptNumber, finding);
    } else if (finding.position() > offered.position) {
      ring.replaceFirstLong(offered.address, finding.position());
    }
    return offered.found;
  }

  private void put(Listing listing, long excerptNumber, Finding finding) {
    if (requireNonNull(listing.source()).length < ByteRing.LARGEST_ENTRY) {
      entry.clear();
      entry.writeLong(finding.position());
      entry.writeUnsigned(finding.epoch());
      entry.writeUnsigned(excerptNumber);
      LISTINGS.write(entry, listing);
      ring.put(listing.hash(), entry.view());
    }
  }
}
