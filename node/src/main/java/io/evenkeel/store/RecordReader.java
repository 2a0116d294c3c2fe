package io.evenkeel.store;

import org.jspecify.annotations.Nullable;

/**
 * Reads this server's committed listings, tombstones included, from any thread. It checks no lease,
 * so what it returns may be out of date. A failing disk shows as a {@link StoreException}.
 */
public interface RecordReader {
  /** A group's listings as they were at one position, in order of unsigned hash and then id. */
  interface Scan extends AutoCloseable {
    /** The depth of a scan of a group that is not held. */
    int NOT_HELD = -1;

    /**
     * The last entry whose changes the scan shows. A flawed copy is right at none, and gives the
     * origin.
     */
    LogPoint point();

    /** See {@link GroupState#depth}. */
    default int depth() {
      return 0;
    }

    default long position() {
      return point().position();
    }

    /** The next listing, or null at the end. Use a scan from one thread at a time. */
    @Nullable Listing next();

    @Override
    void close();
  }

  @Nullable Listing get(int group, long indexId, long hash, String id);

  /** Scans a group. One that is not held, or only half copied, is empty at position 0. */
  default Scan scan(int group, long indexId) {
    return scanFrom(group, indexId, 0);
  }

  /** Scans the part of a group from that unsigned hash on. */
  Scan scanFrom(int group, long indexId, long firstHash);
}
