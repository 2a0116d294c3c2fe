package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * The layout of keys. Each starts with its group, so a group is one range of each table. Numbers
 * are big-endian, so byte order is their unsigned order.
 */
final class Keys {
  static final byte STATE = 0;
  static final byte LOG_START = 1;
  static final byte LISTING = 2;
  static final byte TOMBSTONE = 3;
  static final byte LASTING_TOMBSTONE = 4;
  static final byte RECEIPT = 5;

  /** After every group. */
  static final byte[] STAMP = {(byte) 0xFF};

  private Keys() {}

  static byte[] group(int group) {
    return ByteBuffer.allocate(4).putInt(group).array();
  }

  static int groupOf(byte[] key) {
    return ByteBuffer.wrap(key).getInt();
  }

  static int kindOf(byte[] key) {
    return key[Integer.BYTES];
  }

  static byte[] followedBy(byte[] prefix, long number) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(number).array();
  }

  static byte[] of(int group, int kind, long... numbers) {
    return start(group, kind, 0, numbers).array();
  }

  static byte[] listing(int group, long indexId, long hash, String id) {
    byte[] text = id.getBytes(UTF_8);
    return start(group, LISTING, text.length, indexId, hash).put(text).array();
  }

  static byte[] tombstone(int group, Listing listing) {
    return of(
        group,
        listing.external() ? LASTING_TOMBSTONE : TOMBSTONE,
        listing.indexId(),
        listing.seqNo());
  }

  static byte[] receipt(int group, RequestId request) {
    return of(group, RECEIPT, request.router(), request.number());
  }

  /** The number at that place after the kind. */
  static long number(byte[] key, int place) {
    return ByteBuffer.wrap(key).getLong(5 + 8 * place);
  }

  static byte[] entry(int group, long position) {
    return ByteBuffer.allocate(12).putInt(group).putLong(position).array();
  }

  private static ByteBuffer start(int group, int kind, int spare, long... numbers) {
    var key = ByteBuffer.allocate(5 + 8 * numbers.length + spare).putInt(group).put((byte) kind);
    for (long number : numbers) {
      key.putLong(number);
    }
    return key;
  }
}
