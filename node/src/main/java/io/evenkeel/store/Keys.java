package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The layout of keys. Each starts with a <em>slot</em>, which is one range of each table. A group
 * has two, so that a new copy can be made beside the one that it replaces: the group's own number,
 * and that with one more bit set. Numbers are big-endian, so byte order is their unsigned order.
 */
public final class Keys {
  public static final byte STATE = 0;
  static final byte LOG_START = 1;
  public static final byte LISTING = 2;
  static final byte TOMBSTONE = 3;
  static final byte LASTING_TOMBSTONE = 4;
  public static final byte RECEIPT = 5;
  public static final byte FLAW = 6;
  public static final byte SPARE = 7;
  public static final byte HOLES = 8;
  public static final byte UNCONFIRMED = 9;
  static final byte PIN = 10;
  static final byte PINNED = 11;

  private static final int SECOND_SLOT = 1 << 30;

  /** Follows a listing's key in that of its {@link Header}. No id has it, since no UTF-8 does. */
  private static final byte HEADER_END = (byte) 0xFF;

  /** No key of the records has this length. */
  private static final int ENTRY_BYTES = 12;

  private static final int BYTES_BEFORE_ID = of(0, LISTING, 0, 0).length;

  /** After every group. */
  public static byte[] stamp() {
    return new byte[] {(byte) 0xFF};
  }

  public static byte[] keptMap() {
    return new byte[] {(byte) 0xFF, 1};
  }

  /** Present once the files have no row that a release which forgot tombstones had deleted. */
  static final byte[] PURGED = {(byte) 0xFF, 2};

  /** No group has this slot, and no other row this kind. */
  private static final int HISTORY = -1;

  private static final int REVISION = -2;
  private static final int TIME = -3;

  /** No group has this slot either. A store that starts over keeps it. */
  private static final int DICTIONARIES = -2;

  private static final int PIECE = -4;

  private Keys() {}

  public static byte[] slot(int slot) {
    return ByteBuffer.allocate(4).putInt(slot).array();
  }

  public static int slotOf(byte[] key) {
    return ByteBuffer.wrap(key).getInt();
  }

  public static int groupIn(int slot) {
    return slot & ~SECOND_SLOT;
  }

  /** The other slot of the same group. */
  public static int besides(int slot) {
    return slot ^ SECOND_SLOT;
  }

  public static byte[] movedTo(int slot, byte[] key) {
    return ByteBuffer.wrap(key.clone()).putInt(slot).array();
  }

  static byte[] asKind(int kind, byte[] key) {
    return ByteBuffer.wrap(key.clone()).put(Integer.BYTES, (byte) kind).array();
  }

  static int kindOf(byte[] key) {
    return key[Integer.BYTES];
  }

  /** For a key of either table. */
  public static boolean isEntry(byte[] key) {
    return key.length == ENTRY_BYTES;
  }

  /** For a key of either table. A header's is of no kind, though it lies among the listings'. */
  public static boolean isOfKind(byte[] key, int kind) {
    return key.length > Integer.BYTES && !isEntry(key) && kindOf(key) == kind && !isHeader(key);
  }

  public static boolean isHeader(byte[] key) {
    return key.length > BYTES_BEFORE_ID
        && kindOf(key) == LISTING
        && key[key.length - 1] == HEADER_END;
  }

  public static byte[] headerOf(byte[] listingKey) {
    return ByteBuffer.allocate(listingKey.length + 1).put(listingKey).put(HEADER_END).array();
  }

  public static byte[] listingOf(byte[] headerKey) {
    return Arrays.copyOf(headerKey, headerKey.length - 1);
  }

  static byte[] followedBy(byte[] prefix, long number) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(number).array();
  }

  public static byte[] of(int slot, int kind, long... numbers) {
    return start(slot, kind, 0, numbers).array();
  }

  public static byte[] listing(int slot, long indexId, long hash, String id) {
    return withId(slot, LISTING, indexId, hash, id);
  }

  public static byte[] listing(int slot, Listing listing) {
    return listing(slot, listing.indexId(), listing.hash(), listing.id());
  }

  static byte[] withId(int slot, int kind, long indexId, long hash, String id) {
    byte[] text = id.getBytes(UTF_8);
    return start(slot, kind, text.length, indexId, hash).put(text).array();
  }

  static byte[] tombstone(int slot, Listing listing) {
    return of(
        slot,
        listing.external() ? LASTING_TOMBSTONE : TOMBSTONE,
        listing.indexId(),
        listing.seqNo());
  }

  static byte[] receipt(int slot, RequestId request) {
    return of(slot, RECEIPT, request.router(), request.number());
  }

  /** The number at that place after the kind. */
  public static long number(byte[] key, int place) {
    return ByteBuffer.wrap(key).getLong(5 + 8 * place);
  }

  static byte[] history(long... numbers) {
    return of(HISTORY, HISTORY, numbers);
  }

  static boolean isHistory(byte[] key) {
    return slotOf(key) == HISTORY;
  }

  static byte[] inPeriod(long period, byte[] historyKey) {
    return ByteBuffer.wrap(historyKey.clone()).put(history(period)).array();
  }

  static byte[] revision(long... numbers) {
    return of(HISTORY, REVISION, numbers);
  }

  static byte[] time(long number) {
    return of(HISTORY, TIME, number);
  }

  static byte[] dictionary(long... numbers) {
    return of(DICTIONARIES, PIECE, numbers);
  }

  public static boolean isDictionary(byte[] key) {
    return isOfKind(key, PIECE) && slotOf(key) == DICTIONARIES;
  }

  /** Whether a row of the records with that key holds a version of a listing. */
  static boolean hasListing(byte[] key) {
    return key.length >= BYTES_BEFORE_ID
        && (isOfKind(key, LISTING)
            || isOfKind(key, SPARE)
            || isOfKind(key, UNCONFIRMED)
            || isOfKind(key, PINNED));
  }

  public static byte[] entry(int slot, long position) {
    return ByteBuffer.allocate(ENTRY_BYTES).putInt(slot).putLong(position).array();
  }

  private static ByteBuffer start(int slot, int kind, int spare, long... numbers) {
    var key = ByteBuffer.allocate(5 + 8 * numbers.length + spare).putInt(slot).put((byte) kind);
    for (long number : numbers) {
      key.putLong(number);
    }
    return key;
  }
}
