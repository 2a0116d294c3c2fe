package io.evenkeel.rest.document;

import io.evenkeel.map.Ranges;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of an export, taking a few listings from each group in turn.
 *
 * <p>The record store is in order of hash, and so of group. An export must not be: whoever edited
 * its first page would put a word on three servers, from which no move could take it. So an export
 * goes in <b>rounds</b>, each of which reads the same thin slice of every group's range of hashes.
 * A round's slice is as wide as it takes to find a run of listings in the first group. The groups
 * here are equal ranges in order of hash, whatever their ids, and one may have split since the
 * export began.
 */
final class ExportPager {
  /** Shorter runs would cost a call for every listing or two. */
  private static final int LEAST_RUN = 8;

  private static final int MOST_CALLS_AT_ONCE = 16;
  private static final long PAGE_BYTES = 4 << 20;

  /**
   * A page ends after so many waits for scans, however few listings it has found among tombstones.
   */
  private static final int MOST_STEPS = 256;

  /** Reads up to about {@code limit} listings between two unsigned hashes of one group. */
  @FunctionalInterface
  interface Source {
    CompletableFuture<ScanPage> scan(long fromHash, long lastHash, int limit);
  }

  /**
   * Where an export stands. All three are unsigned.
   *
   * @param sliceStart how far into each group's range the round's slice starts
   * @param sliceLast how far into it the slice ends, or {@link #OPEN} for all the rest
   * @param hash where to go on, which also names the group
   */
  record Cursor(long sliceStart, long sliceLast, long hash) {
    static final long OPEN = -1;
    static final Cursor START = new Cursor(0, OPEN, 0);
  }

  /** Listings in no order of group, and where to go on: null at the end of the index. */
  record Page(List<Listing> listings, @Nullable Cursor next) {}

  private final Source source;
  private final int groups;
  private final int size;
  private final List<Listing> listings = new ArrayList<>();
  private long bytes;

  private ExportPager(Source source, int groups, int size) {
    this.source = source;
    this.groups = groups;
    this.size = size;
  }

  /** Reads about {@code size} listings. It blocks. */
  static Page page(Source source, int groups, Cursor from, int size) {
    var pager = new ExportPager(source, groups, size);
    Cursor next = from;
    // Starting with few calls bounds what is read and then does not fit on the page.
    for (int calls = 1, step = 0; next != null && !pager.isFull() && step < MOST_STEPS; step++) {
      next = pager.groupOf(next) == 0 ? pager.startRound(next) : pager.continueRound(next, calls);
      calls = Math.min(2 * calls, MOST_CALLS_AT_ONCE);
    }
    pager.listings.sort(Comparator.comparingLong(listing -> Hashes.tieBreak(listing.hash())));
    return new Page(pager.listings, next);
  }

  private @Nullable Cursor startRound(Cursor at) {
    int run = Math.min(room(), Math.max(LEAST_RUN, size / groups));
    ScanPage found = source.scan(at.hash(), Ranges.equal(groups).lastHash(0), run).join();
    found.listings().forEach(this::add);
    Long next = found.next();
    return after(0, new Cursor(at.hash(), next == null ? Cursor.OPEN : next - 1, 0));
  }

  private @Nullable Cursor continueRound(Cursor from, int calls) {
    var asked = new ArrayList<CompletableFuture<ScanPage>>();
    int first = groupOf(from);
    for (int group = first; group < Math.min(groups, first + calls); group++) {
      long start = group == first ? from.hash() : hashAt(group, from.sliceStart());
      asked.add(source.scan(start, hashAt(group, from.sliceLast()), room()));
    }
    for (int i = 0; i < asked.size(); i++) {
      Long rest = take(asked.get(i).join());
      if (rest != null) {
        return new Cursor(from.sliceStart(), from.sliceLast(), rest);
      }
    }
    return after(first + asked.size() - 1, from);
  }

  /** Adds what fits, and returns the hash at which the rest of the slice starts, if any is left. */
  private @Nullable Long take(ScanPage found) {
    for (Listing listing : found.listings()) {
      // A cursor cannot point between two listings that have the same hash.
      if (isFull() && listing.hash() != listings.getLast().hash()) {
        return listing.hash();
      }
      add(listing);
    }
    return found.next();
  }

  /** The start of the slice that follows that group's. */
  private @Nullable Cursor after(int group, Cursor round) {
    if (group + 1 < groups) {
      return new Cursor(
          round.sliceStart(), round.sliceLast(), hashAt(group + 1, round.sliceStart()));
    }
    long start = round.sliceLast() + 1;
    return round.sliceLast() == Cursor.OPEN ? null : new Cursor(start, Cursor.OPEN, start);
  }

  /** The hash so far into the group's range, or its last. */
  private long hashAt(int group, long offset) {
    long first = Ranges.equal(groups).firstHash(group);
    long last = Ranges.equal(groups).lastHash(group);
    return Long.compareUnsigned(offset, last - first) < 0 ? first + offset : last;
  }

  private int groupOf(Cursor cursor) {
    return Ranges.equal(groups).groupOf(cursor.hash());
  }

  private void add(Listing listing) {
    byte[] text = listing.source();
    bytes += text == null ? 0 : text.length;
    listings.add(listing);
  }

  private int room() {
    return size - listings.size();
  }

  private boolean isFull() {
    return room() <= 0 || bytes >= PAGE_BYTES;
  }
}
