package io.evenkeel.store;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * One of several equal parts of a group, as the store showed it when this was opened. Members at
 * the same position hold the same rows, byte for byte, but for the receipts and the slot.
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
   * @param weight rises with every write and move, so that of two copies which differ, the lighter
   *     has lost something
   */
  public record Digest(long hash, long weight) {}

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
      hash.putByteArray(RecordStore.STATE.encode(state));
      for (Marks.Counter index : state.marks().counters()) {
        read(Keys.of(slot, Keys.LISTING, index.indexId()), part.firstHash, part.lastHash);
        read(Keys.of(slot, Keys.TOMBSTONE, index.indexId()), 0, index.nextSeqNo());
        read(Keys.of(slot, Keys.LASTING_TOMBSTONE, index.indexId()), 0, index.nextSeqNo());
      }
      return new Digest(hash.getAsLong(), weight);
    }
  }

  /** Reads this part of the rows whose keys have the prefix, and then a number in that range. */
  private void read(byte[] prefix, long first, long last) {
    // The last part takes in the range's last number, and so runs to the end of the prefix.
    boolean isLast = part.number + 1 == part.of;
    byte[] end =
        isLast ? prefix : Keys.followedBy(prefix, part.start(part.number + 1, first, last));
    cursor.seek(Keys.followedBy(prefix, part.start(part.number, first, last)));
    for (Disk.Row row; (row = cursor.next()) != null; ) {
      int order =
          Arrays.compareUnsigned(
              row.key(), 0, Math.min(end.length, row.key().length), end, 0, end.length);
      if (order > 0 || (order == 0 && !isLast)) {
        return;
      }
      hash.putByteArray(Keys.movedTo(Keys.groupIn(slot), row.key())).putByteArray(row.value());
      if (Keys.kindOf(row.key()) == Keys.LISTING) {
        Listing listing = store.decode(RecordStore.LISTING, row.value());
        weight += 1 + listing.seqNo() + listing.owner().generation();
      }
    }
  }
}
