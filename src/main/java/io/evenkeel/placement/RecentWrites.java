package io.evenkeel.placement;

import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's latest written listings. A word that edits bring in is in few listings of the store,
 * but in many of these. Thread-safe.
 */
public final class RecentWrites {
  /** How many listings are kept. */
  public static final int KEPT = 256;

  /** A larger listing is left to the scan, which bounds the memory held here. */
  private static final int MAX_SOURCE_BYTES = 32 * 1024;

  /** Its words are found when first wanted, and only the planning thread touches them. */
  private static final class Entry {
    final Listing listing;
    long @Nullable [] words;

    Entry(Listing listing) {
      this.listing = listing;
    }

    long[] words(Schema schema) {
      if (words == null) {
        words = StoredListing.wordsOf(listing, schema);
      }
      return words;
    }
  }

  private final LinkedHashMap<String, Entry> byId = new LinkedHashMap<>();

  RecentWrites() {}

  synchronized void note(List<Change> changes) {
    for (Change change : changes) {
      Listing listing = change.latest();
      boolean known = byId.remove(listing.id()) != null;
      byte[] source = change.after() == null ? null : listing.source();
      if (source != null && source.length <= MAX_SOURCE_BYTES && (known || !change.isMove())) {
        byId.put(listing.id(), new Entry(listing));
      }
      if (byId.size() > KEPT) {
        byId.pollFirstEntry();
      }
    }
  }

  synchronized void clear() {
    byId.clear();
  }

  synchronized List<StoredListing> newestFirst(long indexId, Schema schema, long settled) {
    return byId.sequencedValues().reversed().stream()
        .filter(entry -> entry.listing.indexId() == indexId)
        .map(entry -> new StoredListing(entry.listing, settled, () -> entry.words(schema)))
        .toList();
  }
}
