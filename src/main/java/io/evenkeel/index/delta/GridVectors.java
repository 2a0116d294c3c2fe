package io.evenkeel.index.delta;

import static jdk.incubator.vector.VectorOperators.LE;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** The loop of a {@link Grid} that uses vectors. Like the other such, it is compiled by itself. */
final class GridVectors {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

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
      for (int i = 0; i < Long.SIZE; i += BYTES.length()) {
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
}
