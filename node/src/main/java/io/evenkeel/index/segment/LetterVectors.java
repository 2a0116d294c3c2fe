package io.evenkeel.index.segment;

import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The pass over {@link TermLetters}, under the rules of {@link Vectors}. A term's <em>letters</em>
 * are an int: its length, above a bit for each class of code points that it has.
 */
final class LetterVectors {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int CLASSES = 26;
  private static final int ALL_CLASSES = (1 << CLASSES) - 1;
  private static final int LONGEST = -1 >>> CLASSES;

  /** With narrower vectors, Java may imitate bit counts. */
  private static final boolean WIDE = INTS.length() > 4;

  private LetterVectors() {}

  static int letters(int[] codePoints, int length) {
    int letters = Math.min(length, LONGEST) << CLASSES;
    for (int i = 0; i < length; i++) {
      letters |= 1 << (codePoints[i] % CLASSES);
    }
    return letters;
  }

  /**
   * Lists the indexes whose letters may be within so many edits of the sought ones. A class that
   * only one term has takes an edit, and so does each code point by which that term is the shorter.
   */
  static int near(int[] letters, int from, int to, int sought, int edits, int[] out) {
    int has = sought & ALL_CLASSES;
    int lacks = ~sought & ALL_CLASSES;
    int length = sought >>> CLASSES;
    int count = 0;
    int at = from;
    for (; WIDE && at + Long.SIZE <= to; at += Long.SIZE) {
      long near = 0;
      for (int i = 0; i < Long.SIZE; i += INTS.length()) {
        var some = IntVector.fromArray(INTS, letters, at + i);
        var longer = some.lanewise(LSHR, CLASSES).sub(length);
        var lost = some.not().and(has).lanewise(BIT_COUNT).add(longer.max(0));
        var gained = some.and(lacks).lanewise(BIT_COUNT).sub(longer.min(0));
        near |= lost.max(gained).compare(LE, edits).toLong() << i;
      }
      for (; near != 0; near &= near - 1) {
        out[count++] = at + Long.numberOfTrailingZeros(near);
      }
    }
    for (; at < to; at++) {
      int longer = (letters[at] >>> CLASSES) - length;
      int lost = Integer.bitCount(~letters[at] & has) + Math.max(longer, 0);
      int gained = Integer.bitCount(letters[at] & lacks) - Math.min(longer, 0);
      out[count] = at;
      count += Math.max(lost, gained) <= edits ? 1 : 0;
    }
    return count;
  }
}
