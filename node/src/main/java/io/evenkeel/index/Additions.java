package io.evenkeel.index;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.runtime.Parallel;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Listings on their way into an index. They wait for a few milliseconds' worth of others, and then
 * each shelf takes its own on a core of its own. Whoever is about to read the index, or to remove
 * from it, must {@link #flush} first. Confined to the indexer's thread.
 */
final class Additions {
  private static final int MOST_LISTINGS = 256;
  private static final int MOST_BYTES = 1 << 20;

  /** Below this, waking another core and filling its caches costs more than it saves. */
  private static final int WORTH_HELP_BYTES = 64 << 10;

  private record Addition(int range, Listing listing, long firstSeqNo, byte[] shipped) {}

  private final LocalIndex index;
  private final Analysis analysis;
  private final Map<Integer, List<Addition>> byShelf = new TreeMap<>();
  private final LongHashSet idHashes = new LongHashSet();
  private long bytes;

  Additions(LocalIndex index, Analysis analysis) {
    this.index = index;
    this.analysis = analysis;
  }

  /** Takes what {@link Intake#add} does. A listing that could be unreadable is added at once. */
  void add(int range, Listing listing, long firstSeqNo, byte[] shipped)
      throws IOException, Analysis.Unreadable {
    if (analysis.mayRefuse()) {
      Intake.add(index, analysis, range, listing, firstSeqNo, shipped);
      return;
    }
    byShelf
        .computeIfAbsent(index.shelfOf(listing), _ -> new ArrayList<>())
        .add(new Addition(range, listing, firstSeqNo, shipped));
    bytes += listing.bytes();
    idHashes.add(listing.hash());
    if (idHashes.size() >= MOST_LISTINGS || bytes >= MOST_BYTES) {
      flush();
    }
  }

  /** Lets an id be removed from the index, by flushing if it may be waiting. */
  void flushFor(Listing listing) throws IOException {
    if (idHashes.contains(listing.hash())) {
      flush();
    }
  }

  void flush() throws IOException {
    if (!idHashes.isEmpty()) {
      if (bytes >= WORTH_HELP_BYTES) {
        Parallel.forEach(byShelf.values(), this::addAll);
      } else {
        for (List<Addition> ofOneShelf : byShelf.values()) {
          addAll(ofOneShelf);
        }
      }
      byShelf.clear();
      idHashes.clear();
      bytes = 0;
    }
  }

  private void addAll(List<Addition> ofOneShelf) throws IOException {
    try {
      for (Addition each : ofOneShelf) {
        Intake.add(index, analysis, each.range, each.listing, each.firstSeqNo, each.shipped);
      }
    } catch (Analysis.Unreadable e) {
      throw new IllegalStateException("an edition that was searched is being built again", e);
    }
  }
}
