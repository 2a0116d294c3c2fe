package io.evenkeel.index.delta;

import static jdk.incubator.vector.VectorOperators.LE;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.BitUtil;

/** The loop of a {@link Grid} that uses vectors. Like the other such, it is compiled by itself. */
final class GridVectors {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

  /** On narrower vectors Java may imitate turning a mask into bits, which is very slow. */
  private static final boolean WIDE = BYTES.vectorBitSize() > 128;

  /** Repeats a byte in each byte of a long. */
  private static final long EACH = 0x0101_0101_0101_0101L;

  private static final long TOPS = EACH << 7;

  /** Gathers the top bits of a long's bytes in its top byte. */
  private static final long GATHER = 0x0002_0408_1020_4081L;

  private GridVectors() {}

  /**
   * Keeps, in some words, the slots that are scattered, and those that are at most {@code rows}
   * past a row and {@code columns} past a column.
   */
  static void keep(
      byte[] squares,
      long[] scattered,
      int row,
      int rows,
      int column,
      int columns,
      long[] words,
      int from,
      int to) {
    // Adding 128 to both sides makes a signed comparison an unsigned one.
    for (int word = from; word < to; word++) {
      long near = scattered[word];
      for (int i = 0; !WIDE && i < Long.SIZE; i += Long.BYTES) {
        int at = 2 * Long.SIZE * word + i;
        long both = eight(squares, at, row, rows) & eight(squares, at + Long.SIZE, column, columns);
        near |= ((both * GATHER) >>> 56) << i;
      }
      for (int i = 0; WIDE && i < Long.SIZE; i += BYTES.length()) {
        int at = 2 * Long.SIZE * word + i;
        var north = ByteVector.fromArray(BYTES, squares, at).sub((byte) (row + 128));
        var east = ByteVector.fromArray(BYTES, squares, at + Long.SIZE).sub((byte) (column + 128));
        near |=
            (north.compare(LE, (byte) (rows + 128)).toLong()
                    & east.compare(LE, (byte) (columns + 128)).toLong())
                << i;
      }
      words[word] &= near;
    }
  }

  /** The top bit of each of eight bytes that is at most so far past the first, modulo 128. */
  private static long eight(byte[] squares, int at, int first, int most) {
    long bytes = (long) BitUtil.VH_LE_LONG.get(squares, at);
    long past = ((bytes | TOPS) - (first & 0x7F) * EACH) & ~TOPS;
    return ((0x80 + Math.min(0x7F, most)) * EACH - past) & TOPS;
  }
}
