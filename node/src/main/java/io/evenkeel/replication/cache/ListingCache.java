package io.evenkeel.replication.cache;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Wanted;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Hashes;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hits that have been shown lately: one version of each id, as the excerpt last asked for. A
 * version never changes, so a search that finds it again needs no read. Thread-safe.
 */
public final class ListingCache {
  /** The size of a router's, which is also the most that a server's may have. */
  public static final long ROUTER_BYTES =
      Long.getLong("evenkeel.listingCacheBytes", HeapShare.CACHED_LISTINGS.mostBytes());

  /** Nothing is charged for what {@link #findPage} gives, so it stops past this. */
  private static final int MOST_PAGE_BYTES = 256 << 10;

  private final ByteRing ring;
  private final ByteWriter entry = new ByteWriter();

  private ClusterMap followed = ClusterMap.EMPTY;

  /** Entries of an earlier one are not found. */
  private long generation;

  public ListingCache(long bytes) {
    ring = new ByteRing(bytes);
  }

  /**
   * Forgets everything if some group goes on with none of the runs that were in sync. It may have
   * started from old disks, or be the other side of a fork, and then gives its terms and sequence
   * numbers to other writes.
   */
  public synchronized void follow(ClusterMap map) {
    if (followed.laidOut()
        && map.groupsChangedSince(followed).stream().anyMatch(this::isOfOtherRuns)) {
      generation++;
    }
    followed = map;
  }

  private boolean isOfOtherRuns(Group group) {
    return Collections.disjoint(
        group.inSync(), followed.group(followed.ranges().ancestorOf(group.id())).inSync());
  }

  /** For each of a few versions, its listing or null. They all wait for memory at once. */
  public @Nullable ReadResult[] findPage(long indexId, List<Wanted> versions, long excerptNumber) {
    long[] keys = new long[versions.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = Hashes.of(versions.get(i).id()) ^ indexId;
    }
    var found = new ReadResult[keys.length];
    synchronized (this) {
      ring.prefetch(keys);
      for (int i = 0, bytes = 0; i < keys.length && bytes < MOST_PAGE_BYTES; i++) {
        Listing listing = find(indexId, versions.get(i), keys[i] ^ indexId, excerptNumber);
        if (listing != null) {
          found[i] = new ReadResult.Found(listing);
          bytes += listing.sourceLength();
        }
      }
    }
    return found;
  }

  public synchronized @Nullable Listing find(
      long indexId, Wanted wanted, long hash, long excerptNumber) {
    long address = wanted.namesAVersion() ? ring.find(hash ^ indexId) : ByteRing.NOWHERE;
    if (address == ByteRing.NOWHERE) {
      return null;
    }
    ByteReader in = ring.read(address);
    if (in.readUnsigned() != generation
        || in.readUnsigned() != excerptNumber
        || in.readUnsigned() != indexId
        || in.readUnsigned() != wanted.term()
        || in.readUnsigned() != wanted.seqNo()
        || !in.skipIfIs(wanted.id())) {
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
  public synchronized void put(Listing listing, long excerptNumber) {
    byte[] source = requireNonNull(listing.source());
    if (source.length < ByteRing.LARGEST_ENTRY) {
      entry.clear();
      entry.writeUnsigned(generation);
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
