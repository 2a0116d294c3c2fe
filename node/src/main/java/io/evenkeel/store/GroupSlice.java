package io.evenkeel.store;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * One of several equal parts of a group, as the store showed it when this was opened. Members at
 * the same position hold the same listings, though one may have a listing in an earlier format, or
 * with its header folded in.
 */
public final class GroupSlice {
  /**
   * Names a part. Listings are cut by their hashes, and the lists of tombstones by sequence number.
   *
   * @param firstHash the group's lowest unsigned hash
   * @param lastHash the group's highest
   */
  public record Part(int number, int of, long firstHash, long lastHash) {
    /** Where the part of that number starts among the unsigned numbers from first to last. */
    private long start(int part, long first, long last) {
      BigInteger span = new BigInteger(Long.toUnsignedString(last - first));
      return first
          + span.multiply(BigInteger.valueOf(part)).divide(BigInteger.valueOf(of)).longValue();
    }
  }

  /**
   * What a part holds.
   *
   * @param weight rises with every write, move and noop, so that of two copies which differ, the
   *     lighter has lost something
   */
  public record Digest(long hash, long weight) {}

  /** The keys from one up to those that start with another, which a closed range takes in. */
  private record Range(byte[] from, byte[] end, boolean closed) {
    boolean reaches(byte[] key) {
      int order =
          Arrays.compareUnsigned(key, 0, Math.min(end.length, key.length), end, 0, end.length);
      return order < 0 || (order == 0 && closed);
    }
  }

  private final RecordStore store;
  private final int slot;
  private final GroupState state;
  private final Part part;
  private final Disk.Cursor cursor;
  private final HashStream64 hash = Hashing.xxh3_64().hashStream();
  private long weight;

  /** Opens it without reading the disk. The store must show exactly that state. */
  public GroupSlice(RecordStore store, int group, GroupState state, Part part) {
    this.store = store;
    slot = store.slot(group);
    this.state = state;
    this.part = part;
    cursor = store.cursor(Keys.slot(slot), Keys.of(slot, Keys.RECEIPT));
  }

  /**
   * Reads every row, which checks it against its checksum, and closes the slice. Any thread may.
   */
  public Digest digest() {
    try (cursor) {
      // Members that split at different positions count a move in different halves.
      hash.putByteArray(
          RecordStore.STATE.encode(
              new GroupState(state.applied(), state.marks(), 0, state.shares(), state.depth())));
      for (Marks.Counter index : state.marks().counters()) {
        readListings(index.indexId());
        readTombstones(Keys.of(slot, Keys.TOMBSTONE, index.indexId()), index.nextSeqNo());
        readTombstones(Keys.of(slot, Keys.LASTING_TOMBSTONE, index.indexId()), index.nextSeqNo());
      }
      return new Digest(hash.getAsLong(), weight);
    }
  }

  private void readListings(long indexId) {
    Range range = range(Keys.of(slot, Keys.LISTING, indexId), part.firstHash, part.lastHash);
    var listings = new ListingCursor(store, cursor);
    listings.seek(range.from);
    for (Listing each;
        (each = listings.next()) != null && range.reaches(Keys.listing(slot, each)); ) {
      hash.putByteArray(RecordStore.LISTING.encode(each));
      weight += 1 + each.seqNo() + each.owner().generation();
      weight += TimeUnit.NANOSECONDS.toMillis(each.stamps().loggedAt());
    }
  }

  private void readTombstones(byte[] prefix, long nextSeqNo) {
    Range range = range(prefix, 0, nextSeqNo);
    cursor.seek(range.from);
    for (Disk.Row row; (row = cursor.next()) != null && range.reaches(row.key()); ) {
      hash.putByteArray(Keys.movedTo(Keys.groupIn(slot), row.key())).putByteArray(row.value());
    }
  }

  /** This part of the keys that have the prefix, and then a number from first to last. */
  private Range range(byte[] prefix, long first, long last) {
    // The last part takes in the last number, and so runs to the end of the prefix.
    boolean isLast = part.number + 1 == part.of;
    return new Range(
        Keys.followedBy(prefix, part.start(part.number, first, last)),
        isLast ? prefix : Keys.followedBy(prefix, part.start(part.number + 1, first, last)),
        isLast);
  }
}
