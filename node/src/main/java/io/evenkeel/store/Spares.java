package io.evenkeel.store;

import io.evenkeel.wire.Codec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of listings that a flawed copy has come by without proof that they are the newest.
 * They are kept apart from its listings, and count only once it {@linkplain GroupRepair#promote
 * gives up} on proof. Tombstones are never forgotten, or are {@linkplain Absences made again}, so
 * the newest version that any copy can read is right unless a newer one is lost everywhere.
 *
 * <p>An earlier release did forget tombstones. So a version is <em>unconfirmed</em> if it was found
 * without its key, or comes from an <em>outdated</em> copy: one that fell behind under that
 * release. It counts only if something else shows that its id was live.
 */
public record Spares(Disk disk, Compressor compressor, int slot) {
  public static final Codec<Marks> MARKS = Codec.of(Marks.class);

  private static final Comparator<Listing> BY_AGE =
      Comparator.comparingLong(Listing::term)
          .thenComparingLong(Listing::seqNo)
          .thenComparing(Listing::deleted)
          .thenComparingLong(listing -> listing.owner().generation())
          .thenComparingLong(listing -> listing.stamps().epoch())
          .thenComparingLong(listing -> listing.stamps().loggedAt());

  static boolean isNewer(Listing listing, @Nullable Listing than) {
    return than == null || BY_AGE.compare(listing, than) > 0;
  }

  /** The newest of each id. */
  static Collection<Listing> newest(List<Listing> listings) {
    var newest = new LinkedHashMap<ListingId, Listing>();
    listings.forEach(each -> newest.merge(each.fullId(), each, (a, b) -> isNewer(b, a) ? b : a));
    return newest.values();
  }

  /** Stores those that are newer than what the copy has, or that confirm it. */
  public List<Disk.Step> keep(List<Listing> listings, boolean confirmed) {
    boolean outdated = isOutdated();
    var steps = new ArrayList<Disk.Step>();
    for (Listing each : newest(listings)) {
      int kind = confirmed || each.deleted() || hadKeyOf(each) ? Keys.SPARE : Keys.UNCONFIRMED;
      boolean confirms = outdated && kind == Keys.SPARE;
      if ((confirms || isNewer(each, stored(Keys.LISTING, each)))
          && isNewer(each, stored(kind, each))) {
        steps.add(RecordStore.put(key(kind, each), compressor.encode(each)));
      }
    }
    return steps;
  }

  /** Whether the copy's own listings are unconfirmed. */
  boolean isOutdated() {
    return disk.get(Disk.Table.RECORDS, outdatedKey(slot)) != null;
  }

  public static byte[] outdatedKey(int slot) {
    return Keys.of(slot, Keys.UNCONFIRMED);
  }

  /** The row has the marks, which tell a later rescue whether it was about that store's copy. */
  public Disk.Step markOutdated(Marks marks) {
    return RecordStore.put(outdatedKey(slot), MARKS.encode(marks));
  }

  /** Whether an unconfirmed version may count. */
  public boolean confirms(Listing listing) {
    return listing.deleted()
        || isLive(Keys.SPARE, listing)
        || hadKeyOf(listing)
        || (isLive(Keys.LISTING, listing) && !isOutdated());
  }

  /** Whether the copy has no newer version of that id. */
  boolean isNewest(Listing listing) {
    return Stream.of(Keys.LISTING, Keys.SPARE, Keys.UNCONFIRMED)
        .map(kind -> stored(kind, listing))
        .noneMatch(other -> other != null && isNewer(other, listing));
  }

  private boolean hadKeyOf(Listing listing) {
    return disk.get(Disk.Table.RECORDS, key(Keys.HOLES, listing)) != null;
  }

  private boolean isLive(int kind, Listing like) {
    Listing stored = stored(kind, like);
    return stored != null && !stored.deleted();
  }

  /** Drops the {@link Holes} too. */
  Disk.Step dropAll() {
    return new Disk.Step.DeleteRange(
        Disk.Table.RECORDS, Keys.of(slot, Keys.SPARE), Keys.of(slot, Keys.UNCONFIRMED + 1));
  }

  /** The versions that the copy has under a listing's key and that the header changes, changed. */
  public List<Listing> changedBy(Header header, byte[] listingKey) {
    var changed = new ArrayList<Listing>();
    for (int kind : List.of(Keys.LISTING, Keys.SPARE, Keys.UNCONFIRMED)) {
      Listing stored = stored(Keys.asKind(kind, Keys.movedTo(slot, listingKey)));
      if (stored != null && isNewer(header.applyTo(stored), stored)) {
        changed.add(header.applyTo(stored));
      }
    }
    return changed;
  }

  private @Nullable Listing stored(int kind, Listing like) {
    return stored(key(kind, like));
  }

  private @Nullable Listing stored(byte[] key) {
    return ListingRows.read(disk, compressor, key).listing();
  }

  private byte[] key(int kind, Listing listing) {
    return Keys.withId(slot, kind, listing.indexId(), listing.hash(), listing.id());
  }
}
