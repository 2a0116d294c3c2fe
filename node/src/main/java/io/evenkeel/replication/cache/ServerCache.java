package io.evenkeel.replication.cache;

import io.evenkeel.replication.Wanted;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * The short excerpts that a server has read for hits. Each router would otherwise have a listing
 * read anew, and again whenever its own cache has dropped it. The collector may take them all back,
 * so they need no share of the heap's budget. Thread-safe. See journal/hits-kept-by-servers.md.
 */
public final class ServerCache {
  private static final long MOST_BYTES =
      Math.min(ListingCache.ROUTER_BYTES, Runtime.getRuntime().maxMemory() / 16);

  /** Too few longer ones would fit to be found again. */
  private static final int LONGEST_BYTES = 1024;

  private record Kept(ListingCache listings, Excerpts excerpts) {}

  /** The part of the cache that has one excerpt. */
  public static final class Section {
    private final ListingCache listings;
    private final long number;

    private Section(Kept kept, Excerpt excerpt) {
      listings = kept.listings;
      number = kept.excerpts.of(excerpt).number;
    }

    public @Nullable Listing find(long indexId, Wanted wanted, long hash) {
      return listings.find(indexId, wanted, hash, number);
    }

    /** Takes a listing that has been cut to the excerpt. */
    public void put(Listing listing) {
      if (listing.sourceLength() <= LONGEST_BYTES) {
        listings.put(listing, number);
      }
    }
  }

  private SoftReference<@Nullable Kept> held = new SoftReference<>(null);

  /** Null for whole listings, which are not kept. */
  public @Nullable Section of(Excerpt excerpt) {
    return excerpt.equals(Excerpt.WHOLE) ? null : new Section(kept(), excerpt);
  }

  private synchronized Kept kept() {
    Kept kept = held.get();
    if (kept == null) {
      kept = new Kept(new ListingCache(MOST_BYTES), new Excerpts());
      held = new SoftReference<>(kept);
    }
    return kept;
  }
}
