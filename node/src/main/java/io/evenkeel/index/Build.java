package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.wire.Since;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far some servers have built an edition.
 *
 * @param listings how many of those that they serve it has
 * @param unready how many of the servers have yet to index some group of theirs
 * @param failure why one of them never will, if so
 * @param unmapped the mappings that would end that failure, or empty
 */
public record Build(
    long listings,
    long total,
    int unready,
    @Nullable String failure,
    @Since(Build.MAPS_FROM_LEVEL) String unmapped) {
  /** From this feature level, every server stops at a listing with unmapped fields. */
  public static final int MAPS_FROM_LEVEL = 16;

  private static final long LARGEST_FOLD_BYTES = 1L << 30;

  /** A server that has yet to hear of the edition. */
  static final Build NOT_BEGUN = new Build(0, 0, 1, null);

  public Build {
    unmapped = Objects.requireNonNullElse(unmapped, "");
  }

  public Build(long listings, long total, int unready, @Nullable String failure) {
    this(listings, total, unready, failure, "");
  }

  /** One server's. Only a copy that is in sync can say what a listing is like. */
  static Build of(Feed next, Feed searched, int self, ClusterMap map, long freeBytes) {
    Analysis.Unreadable unreadable = next.index.unreadable();
    String failure = null;
    String unmapped = "";
    if (unreadable != null && map.serves(self, map.group(unreadable.group))) {
      failure = "the new definition cannot read the listing " + unreadable.getMessage();
      unmapped = unreadable.unmapped;
    } else if (freeBytes < bytesNeeded(bytes(searched), bytes(next))) {
      failure =
          "the disk of "
              + map.server(self).name()
              + " has too little room for a second search index";
    } else if (next.index.lacksMemory() || next.index.isMemoryFull()) {
      failure = map.server(self).name() + " has too little memory for a second search index";
    } else if (next.index.isFailing()) {
      failure = "the new search index keeps failing on " + map.server(self).name();
    }
    boolean ready =
        IntStream.range(0, map.groups().size())
            .filter(id -> map.group(id).members().contains(self) || map.serves(self, map.group(id)))
            .allMatch(id -> next.searchablePosition(id) != IndexProgress.NOT_READY);
    return new Build(
        next.index.readServed(ServedListings::count),
        searched.index.readServed(ServedListings::count),
        ready && !next.index.isFarBehind() ? 0 : 1,
        failure,
        unmapped);
  }

  /**
   * Every server builds at once, so full disks would stop all writes. A fold takes room for a copy
   * of its sources too.
   */
  private static long bytesNeeded(long searchedBytes, long builtBytes) {
    return Math.max(0, searchedBytes - builtBytes) + Math.min(searchedBytes, LARGEST_FOLD_BYTES);
  }

  private static long bytes(Feed feed) {
    long[] sum = {0};
    feed.readHeld(held -> held.segments().forEach(live -> sum[0] += live.segment().bytes()));
    return sum[0];
  }

  public Build plus(Build other) {
    return new Build(
        listings + other.listings,
        total + other.total,
        unready + other.unready,
        failure == null ? other.failure : failure,
        failure == null ? other.unmapped : unmapped);
  }
}
