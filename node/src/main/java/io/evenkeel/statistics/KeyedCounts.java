package io.evenkeel.statistics;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Hashes;

/**
 * The counts of the terms in one range of keys. A term's <em>key</em> is a hash of its field and
 * spelling, so a term takes about five bytes, and equal ranges have about equally many.
 *
 * @param end the first key past the range
 * @param packed for each term in order of key, the step from the key before, and the count
 */
record KeyedCounts(long end, int terms, byte[] packed) {
  /** Among 8M keys, one term in a million shares its own, and gets the sum of both counts. */
  static final int KEY_BITS = 43;

  static final long END_OF_KEYS = 1L << KEY_BITS;

  /** Takes the {@link Hashes} of both. Noted counts and scroll ids depend on it. */
  static long key(long fieldHash, long termHash) {
    return (31 * fieldHash + termHash) >>> (Long.SIZE - KEY_BITS);
  }

  /** Walks packed terms. Past the last, its key is {@link #END_OF_KEYS}. */
  static final class Cursor {
    private final ByteReader in;
    long key;
    long count;

    Cursor(byte[] packed) {
      this(packed, 0);
    }

    /** Starts at another's {@link #position}. The caller must then set the key. */
    Cursor(byte[] packed, int position) {
      in = new ByteReader(packed);
      in.seek(position);
      advance();
    }

    boolean present() {
      return key != END_OF_KEYS;
    }

    int position() {
      return in.position();
    }

    void advance() {
      if (in.remaining() == 0) {
        key = END_OF_KEYS;
      } else {
        key += in.readUnsigned();
        count = in.readUnsigned();
      }
    }
  }

  /** Takes terms in order of key. */
  static final class Packer {
    private final ByteWriter out = new ByteWriter();
    private long lastKey;
    private int terms;

    void add(long key, long count) {
      out.writeUnsigned(key - lastKey);
      out.writeUnsigned(count);
      lastKey = key;
      terms++;
    }

    int terms() {
      return terms;
    }

    byte[] packed() {
      return out.toByteArray();
    }

    KeyedCounts until(long end) {
      return new KeyedCounts(end, terms, packed());
    }
  }

  /** The sums of two ranges with one start. It ends where either does, or sooner if it is full. */
  KeyedCounts plus(KeyedCounts other, int mostTerms) {
    long bothEnd = Math.min(end, other.end);
    var sum = new Packer();
    var a = new Cursor(packed);
    var b = new Cursor(other.packed);
    while (true) {
      long key = Math.min(a.key, b.key);
      if (key >= bothEnd || sum.terms() == mostTerms) {
        return sum.until(Math.min(key, bothEnd));
      }
      sum.add(key, take(a, key) + take(b, key));
    }
  }

  private static long take(Cursor cursor, long key) {
    if (cursor.key != key) {
      return 0;
    }
    long count = cursor.count;
    cursor.advance();
    return count;
  }
}
