package io.evenkeel.query.plan;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.function.Function;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Decodes parts that most plans share, such as field names and lists of facets, and gives the same
 * object again for the same bytes. Thread-safe: an entry is immutable, and a lost one is made anew.
 */
final class Recurring<T> {
  private static final int ENTRIES = 1024;
  static final int LONGEST_BYTES = 512;

  @SuppressWarnings("ArrayRecordComponent")
  private record Entry<T>(byte[] bytes, T value) {}

  @SuppressWarnings("unchecked")
  private final @Nullable Entry<T>[] entries = (Entry<T>[]) new Entry<?>[ENTRIES];

  private final Function<byte[], T> decoder;

  Recurring(Function<byte[], T> decoder) {
    this.decoder = decoder;
  }

  /** Reads a length and that many bytes. The reader is over {@code source}. */
  T read(byte[] source, ByteReader in) {
    int from = in.skipBytes();
    int to = in.position();
    int home = hash(source, from, to) & (ENTRIES - 2);
    for (int at = home; at <= home + 1; at++) {
      Entry<T> entry = entries[at];
      if (entry != null && Arrays.equals(entry.bytes, 0, entry.bytes.length, source, from, to)) {
        return entry.value;
      }
    }
    return decode(Arrays.copyOfRange(source, from, to), home);
  }

  /** Most field names are short, and their last eight bytes are quicker to mix than to hash. */
  private static int hash(byte[] source, int from, int to) {
    int length = to - from;
    if (length == 0 || length > 2 * Long.BYTES || to < Long.BYTES) {
      return (int) Hashes.of(source, from, length);
    }
    long last =
        (long) BitUtil.VH_LE_LONG.get(source, to - Long.BYTES)
            >>> (Byte.SIZE * Math.max(0, Long.BYTES - length));
    return (int) (((last + source[from] + length) * 0x9E37_79B9_7F4A_7C15L) >>> 54);
  }

  private T decode(byte[] bytes, int home) {
    T value = decoder.apply(bytes);
    if (bytes.length <= LONGEST_BYTES) {
      entries[home + 1] = entries[home];
      entries[home] = new Entry<>(bytes, value);
    }
    return value;
  }
}
