package io.evenkeel.store;

import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;

/**
 * Writes a row with its format in the first byte, so that rows of several formats can stand side by
 * side and an upgrade rewrites none.
 *
 * <p>That byte is odd. Rows of format 4 and before lack it, and start with an epoch or an index id,
 * whose first byte is even because it is not negative.
 */
public final class RowCodec<T> {
  private static final int LAST_UNTAGGED = 4;

  private final Codec<T> codec;

  RowCodec(Class<T> type) {
    codec = Codec.of(type);
  }

  static boolean isTagged(byte[] row) {
    return row.length > 0 && (row[0] & 1) == 1;
  }

  static int formatOf(byte[] row) {
    return isTagged(row) ? row[0] / 2 : LAST_UNTAGGED;
  }

  /** A row that any store can read, since no source in it is compressed. */
  public byte[] encode(T value) {
    return encode(value, RecordStore.PLAIN_FORMAT);
  }

  byte[] encode(T value, int format) {
    return codec.encodeAfter(new byte[] {(byte) (2 * format + 1)}, value);
  }

  /** Reads such a row. One with compressed sources takes its store's {@link Compressor}. */
  public T decode(byte[] row) {
    if (Compressor.isCompressed(row)) {
      throw new MalformedException("a row with compressed sources");
    }
    return decodeAsStored(row);
  }

  /** Reads any row, and leaves its sources as they are. They may then be no JSON. */
  public T decodeAsStored(byte[] row) {
    if (!isTagged(row)) {
      return codec.decode(row, LAST_UNTAGGED);
    }
    int format = formatOf(row);
    if (format <= LAST_UNTAGGED
        || (format > RecordStore.PLAIN_FORMAT && format != RecordStore.FORMAT)) {
      throw new MalformedException("a row of format " + format);
    }
    return codec.decodeFrom(1, row, format);
  }

  String describe() {
    return codec.describe();
  }
}
