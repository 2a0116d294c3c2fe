package io.evenkeel.replication;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.replication.ClientMessage.Finding;
import org.jspecify.annotations.Nullable;

/**
 * The listings that a router has fetched often, each as the excerpt last asked for. None is shown
 * until a member has confirmed, for that very read, that it is unchanged. So the cache saves a disk
 * read and the bytes, not the check.
 */
final class ListingCache {
  /** A listing, and the group's epoch and commit at which it was last known to be the newest. */
  static final class Kept {
    final ReadResult.Found found;
    final long excerptNumber;
    final long epoch;
    long position;

    Kept(ReadResult.Found found, long excerptNumber, long epoch, long position) {
      this.excerptNumber = excerptNumber;
      this.found = found;
      this.epoch = epoch;
      this.position = position;
    }
  }

  private static final int OVERHEAD_BYTES = 300;

  private final @Nullable Cache<String, Kept> byId;

  ListingCache(long bytes) {
    byId =
        bytes == 0
            ? null
            : Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(bytes)
                .weigher(ListingCache::weigh)
                .build();
  }

  @Nullable Kept find(long indexId, String id, long excerptNumber) {
    Kept kept = byId == null ? null : byId.getIfPresent(id);
    return kept != null
            && kept.found.listing().indexId() == indexId
            && kept.excerptNumber == excerptNumber
        ? kept
        : null;
  }

  /** Learns from a finding, and returns the result that it stands for. */
  ReadResult resolve(String id, long excerptNumber, @Nullable Kept offered, Finding finding) {
    ReadResult result = finding.result();
    if (result == null) {
      requireNonNull(offered).position = Math.max(offered.position, finding.position());
      return offered.found;
    }
    if (byId != null && result instanceof ReadResult.Found found) {
      byId.put(id, new Kept(found, excerptNumber, finding.epoch(), finding.position()));
    } else if (byId != null && result instanceof ReadResult.Absent && offered != null) {
      byId.invalidate(id);
    }
    return result;
  }

  private static int weigh(String id, Kept kept) {
    return OVERHEAD_BYTES + id.length() + requireNonNull(kept.found.listing().source()).length;
  }
}
