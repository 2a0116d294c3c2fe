package io.evenkeel.placement.moves;

import io.evenkeel.replication.Move.Analysed;
import io.evenkeel.store.ListingId;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The analyses of the listings that a leader has read last in its search for moves. One travels
 * with its listing's move, so that no member makes it again. Thread-safe.
 */
final class Analyses {
  /** Enough for the {@link StoredListings} that are read ahead. */
  private static final long MOST_BYTES = 2 << 20;

  private static final long BYTES_PER_ENTRY = 200;

  // Oldest first.
  private final LinkedHashMap<ListingId, Analysed> byId = new LinkedHashMap<>();
  private long bytes;

  synchronized void put(ListingId id, Analysed analysed) {
    take(id);
    byId.put(id, analysed);
    bytes += bytesOf(analysed);
    while (bytes > MOST_BYTES) {
      take(byId.firstEntry().getKey());
    }
  }

  synchronized @Nullable Analysed take(ListingId id) {
    Analysed taken = byId.remove(id);
    bytes -= taken == null ? 0 : bytesOf(taken);
    return taken;
  }

  synchronized void clear() {
    byId.clear();
    bytes = 0;
  }

  private static long bytesOf(Analysed analysed) {
    return BYTES_PER_ENTRY + analysed.analysis().length;
  }
}
