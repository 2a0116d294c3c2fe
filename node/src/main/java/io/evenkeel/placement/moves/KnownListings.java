package io.evenkeel.placement.moves;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Owner;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The words of a led group's listings, for as many as fit in memory: the latest that were written
 * or read. They spare the leader from analysing a listing again to delete it or to judge its move.
 * Thread-safe.
 */
public final class KnownListings {
  /** What an entry takes besides its words, in longs. */
  private static final int OVERHEAD = 24;

  /** One version of a listing. */
  public record Known(ListingId id, long seqNo, Owner placed, long[] words, int bytes)
      implements Movable {
    static Known of(Listing live, long[] words) {
      int bytes = Objects.requireNonNull(live.source()).length;
      return new Known(live.fullId(), live.seqNo(), live.owner(), words, bytes);
    }

    Known on(Owner owner) {
      return new Known(id, seqNo, owner, words, bytes);
    }

    @Override
    public int owner() {
      return placed.server();
    }
  }

  // Oldest first.
  private final LinkedHashMap<ListingId, Known> byId = new LinkedHashMap<>();
  private long longs;
  private long mostLongs;
  private long evictions;

  KnownListings(long mostBytes) {
    limitTo(mostBytes);
  }

  synchronized void limitTo(long mostBytes) {
    mostLongs = mostBytes / Long.BYTES;
  }

  /** How many words may be added in a row before the first of them could be forgotten. */
  synchronized long room() {
    return mostLongs / 2;
  }

  /** How many listings have been forgotten for lack of room. */
  synchronized long evictions() {
    return evictions;
  }

  /** The words of exactly this version, or null. */
  public synchronized long @Nullable [] wordsOf(Listing listing) {
    Known known = byId.get(listing.fullId());
    return known != null && known.seqNo() == listing.seqNo() ? known.words() : null;
  }

  /** The listing's words in that version or a later one, or null. */
  synchronized @Nullable Known from(ListingId id, long seqNo) {
    Known known = byId.get(id);
    return known != null && known.seqNo() >= seqNo ? known : null;
  }

  /** Adds a listing, unless a later version of it is known. */
  public synchronized void add(Known listing) {
    Known before = byId.get(listing.id());
    if (before == null || before.seqNo() < listing.seqNo()) {
      remove(listing.id());
      byId.put(listing.id(), listing);
      longs += OVERHEAD + listing.words().length;
      while (longs > mostLongs && byId.size() > 1) {
        remove(byId.firstEntry().getKey());
        evictions++;
      }
    }
  }

  public synchronized void remove(ListingId id) {
    Known removed = byId.remove(id);
    longs -= removed == null ? 0 : OVERHEAD + removed.words().length;
  }

  /** Forgets the listings of indexes that have been deleted. */
  synchronized void forgetDeleted(ClusterMap map) {
    byId.keySet().stream()
        .filter(id -> map.hasDeleted(id.indexId()))
        .toList()
        .forEach(this::remove);
  }

  /** Follows committed moves and deletes. */
  synchronized void follow(List<Change> changes) {
    for (Change change : changes) {
      Listing now = change.latest();
      Known known = byId.get(now.fullId());
      if (known == null) {
        continue;
      }
      if (now.deleted() && known.seqNo() <= now.seqNo()) {
        remove(now.fullId());
      } else if (now.owner().generation() > known.placed().generation()) {
        byId.put(now.fullId(), known.on(now.owner()));
      }
    }
  }

  /** Those of an index on these servers that have not moved since that generation, newest first. */
  synchronized List<Known> movable(long indexId, IntPredicate servers, long settledGeneration) {
    return byId.sequencedValues().reversed().stream()
        .filter(each -> each.id().indexId() == indexId && servers.test(each.owner()))
        .filter(each -> each.placed().generation() <= settledGeneration)
        .toList();
  }
}
