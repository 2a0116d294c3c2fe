package io.evenkeel.store;

import io.evenkeel.runtime.HeapShare;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The versions that edits and deletes have replaced of late, for the searches that found them. They
 * are kept in memory only, and the oldest go first. Thread-safe.
 */
public final class ReplacedVersions {
  /** The objects that hold a version, beyond its encoded size. */
  private static final int OVERHEAD_BYTES = 256;

  private record Key(long indexId, String id, long term, long seqNo) {}

  private record Kept(Listing listing, long sinceNanos) {
    long bytes() {
      return OVERHEAD_BYTES + listing.bytes();
    }
  }

  private final long mostBytes;
  private final SequencedMap<Key, Kept> kept = new LinkedHashMap<>();
  private long bytes;
  private long tickNanos;

  ReplacedVersions(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Call it before the store loses the version, so that one of the two always has it. */
  synchronized void keep(Listing listing) {
    var version = new Kept(listing, tickNanos);
    var key = new Key(listing.indexId(), listing.id(), listing.term(), listing.seqNo());
    if (version.bytes() <= mostBytes && kept.putIfAbsent(key, version) == null) {
      bytes += version.bytes();
      dropExcess();
    }
  }

  synchronized @Nullable Listing find(long indexId, String id, long term, long seqNo) {
    Kept version = kept.get(new Key(indexId, id, term, seqNo));
    return version == null ? null : version.listing;
  }

  /** Drops those that are older than that. Versions are dated by the call before they came. */
  public synchronized void tick(long nowNanos, long lifeNanos) {
    tickNanos = nowNanos;
    while (!kept.isEmpty() && nowNanos - kept.firstEntry().getValue().sinceNanos > lifeNanos) {
      dropOldest();
    }
    dropExcess();
  }

  private void dropExcess() {
    while (bytes > Math.min(mostBytes, HeapShare.REPLACED_VERSIONS.limitWhileHolding(bytes))) {
      dropOldest();
    }
  }

  private void dropOldest() {
    bytes -= kept.pollFirstEntry().getValue().bytes();
  }
}
