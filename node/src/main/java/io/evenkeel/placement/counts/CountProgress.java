package io.evenkeel.placement.counts;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where one group's counts stand.
 *
 * <p>Invariant: they are each search index's listings at one position plus the changes after it
 * that have left the {@link AnalysisQueue}, with owners as of one generation.
 */
final class CountProgress {
  /** A listing, and its words unless it is deleted or is never served here. */
  record Version(Listing listing, CountedEdition edition, @Nullable Words words) {}

  /** A listing, as the edition with that word space reads it. */
  record Reading(ListingId id, int wordSpace) {}

  /** A log entry's changes, and what completes when the counts need them no more. */
  record Entry(long position, List<Change> changes, CompletableFuture<Void> done) {}

  /** By word space. An index that was created since the last recount has none. */
  final LongLongHashMap countedAt = new LongLongHashMap();

  long position;
  long generation;

  /** Whether this server serves none of the group, whatever an old copy of it here says. */
  boolean servesNone;

  /** The latest version of each listing that moves in a later generation. */
  final Map<Reading, Version> moving = new HashMap<>();

  /** How many listings of each index are counted. */
  final LongIntHashMap listings = new LongIntHashMap();

  /** The index must show this position, since changes up to it may not be among those waiting. */
  long leastIndexed;

  /** The changes that have come while the group waits to be recounted. */
  private List<Entry> waiting = new ArrayList<>();

  private long waitingBytes;

  void noteMoving(Version version) {
    moving.put(new Reading(version.listing.fullId(), version.edition.wordSpace()), version);
  }

  void keep(Entry entry) {
    waiting.add(entry);
    waitingBytes += Change.bytes(entry.changes);
  }

  long waitingBytes() {
    return waitingBytes;
  }

  List<Entry> takeWaiting() {
    List<Entry> taken = waiting;
    waiting = new ArrayList<>();
    waitingBytes = 0;
    return taken;
  }

  /** Drops the waiting changes, so that the recount has to cover them. */
  void dropWaiting() {
    leastIndexed = Math.max(leastIndexed, position);
    takeWaiting().forEach(entry -> entry.done.complete(null));
  }
}
