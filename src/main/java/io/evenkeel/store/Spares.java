package io.evenkeel.store;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions of listings that a flawed copy has come by without proof that they are the newest.
 * They are kept apart from its listings, and count only once it {@linkplain GroupRepair#promote
 * gives up} on proof. Tombstones are never forgotten, or are {@linkplain Absences made again}, so
 * the newest version that any copy can read is right unless a newer one is lost everywhere.
 */
record Spares(Disk disk, int slot) {
  private static final Comparator<Listing> BY_AGE =
      Comparator.comparingLong(Listing::term)
          .thenComparingLong(Listing::seqNo)
          .thenComparing(Listing::deleted)
          .thenComparingLong(listing -> listing.owner().generation());

  static boolean isNewer(Listing listing, @Nullable Listing than) {
    return than == null || BY_AGE.compare(listing, than) > 0;
  }

  /** The newest of each id. */
  static Collection<Listing> newest(List<Listing> listings) {
    var newest = new LinkedHashMap<ListingId, Listing>();
    listings.forEach(each -> newest.merge(each.fullId(), each, (a, b) -> isNewer(b, a) ? b : a));
    return newest.values();
  }

  /** Stores those that are newer than what the copy has. */
  List<Disk.Step> keep(List<Listing> listings) {
    return newest(listings).stream()
        .filter(each -> isNewer(each, stored(Keys.LISTING, each)))
        .filter(each -> isNewer(each, stored(Keys.SPARE, each)))
        .map(each -> RecordStore.put(key(Keys.SPARE, each), RecordStore.LISTING.encode(each)))
        .toList();
  }

  /** Drops the {@link Holes} too. */
  Disk.Step dropAll() {
    return new Disk.Step.DeleteRange(
        Disk.Table.RECORDS, Keys.of(slot, Keys.SPARE), Keys.of(slot, Keys.HOLES + 1));
  }

  private @Nullable Listing stored(int kind, Listing like) {
    byte[] value = disk.get(Disk.Table.RECORDS, key(kind, like));
    return value == null ? null : RecordStore.LISTING.decode(value);
  }

  private byte[] key(int kind, Listing listing) {
    return Keys.withId(slot, kind, listing.indexId(), listing.hash(), listing.id());
  }
}
