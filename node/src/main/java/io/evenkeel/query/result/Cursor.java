package io.evenkeel.query.result;

import io.evenkeel.wire.ByteReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** How far a merge has read one node's answers. */
final class Cursor {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  final byte[] bytes;
  final PeerGlossary glossary;
  final ByteReader in;
  int answerEnd;

  Cursor(AnswerMerger.Input input) {
    this(input.answers(), input.glossary());
  }

  private Cursor(byte[] bytes, PeerGlossary glossary) {
    this.bytes = bytes;
    this.glossary = glossary;
    in = new ByteReader(bytes);
  }

  /**
   * Reads that many buckets, as two calls of {@link ByteReader#readUnsigned} for each would. The
   * numbers' lengths are as good as random, so both are cut from one word without a branch.
   */
  void readBuckets(int buckets, int[] numbers, long[] counts) {
    int at = in.position();
    for (int bucket = 0; bucket < buckets; bucket++) {
      long word = at <= bytes.length - Long.BYTES ? (long) LONGS.get(bytes, at) : -1;
      long lastBytes = ~word & 0x8080_8080_8080_8080L;
      int numberBits = Long.numberOfTrailingZeros(lastBytes) + 1;
      int bothBits = Long.numberOfTrailingZeros(lastBytes & (lastBytes - 1)) + 1;
      int countBits = bothBits - numberBits;
      if (numberBits <= Integer.SIZE && countBits <= Integer.SIZE) {
        numbers[bucket] = valueOf(word, numberBits);
        counts[bucket] = valueOf(word >>> numberBits, countBits);
        at += bothBits >>> 3;
      } else {
        in.seek(at);
        numbers[bucket] = (int) in.readUnsigned();
        counts[bucket] = in.readUnsigned();
        at = in.position();
      }
    }
    in.seek(at);
  }

  /** The number in the word's lowest bits, which are 32 at most. */
  private static int valueOf(long word, int bits) {
    int own = (int) (word & ~(-1L << bits));
    int halves = (own & 0x007F_007F) | ((own >>> 1) & 0x3F80_3F80);
    return (halves & 0x3FFF) | (halves >>> 16 << 14);
  }

  /** Another cursor at the same place. */
  Cursor fork() {
    var fork = new Cursor(bytes, glossary);
    fork.in.seek(in.position());
    return fork;
  }
}
