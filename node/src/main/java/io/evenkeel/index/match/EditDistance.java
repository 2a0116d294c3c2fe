package io.evenkeel.index.match;

import java.util.Arrays;

/**
 * Counts the edits between one text and others, as Lucene's Levenshtein automata do, without the
 * millisecond that it takes to build one. It is Hyyrö's form of Myers' algorithm, in which a column
 * of the usual table is held as the bits of its differences.
 */
final class EditDistance {
  /** The most code points that the one text may have. */
  static final int LONGEST = Long.SIZE;

  private static final int ASCII = 128;

  private final int[] text;
  private final int prefix;
  private final long swaps;
  private final long[] asciiPlaces = new long[ASCII];

  /**
   * Prepares for a text's code points.
   *
   * @param prefix so many at its start may not be edited
   * @param transpositions whether swapping two neighbours is one edit
   */
  EditDistance(int[] text, int prefix, boolean transpositions) {
    this.text = text;
    this.prefix = Math.min(prefix, text.length);
    swaps = transpositions ? -1 : 0;
    for (int codePoint : text) {
      if (codePoint < ASCII) {
        asciiPlaces[codePoint] = places(codePoint);
      }
    }
  }

  private long places(int codePoint) {
    long places = 0;
    for (int i = prefix; i < text.length; i++) {
      places |= text[i] == codePoint ? 1L << (i - prefix) : 0;
    }
    return places;
  }

  /** {@link Integer#MAX_VALUE} if the other lacks the prefix. */
  int to(int[] other, int length) {
    if (length < prefix || !Arrays.equals(text, 0, prefix, other, 0, prefix)) {
      return Integer.MAX_VALUE;
    }
    long up = -1;
    long down = 0;
    long level = 0;
    long earlierEqual = 0;
    for (int i = prefix; i < length; i++) {
      long equal = other[i] < ASCII ? asciiPlaces[other[i]] : places(other[i]);
      long swapped = ((~level & equal) << 1) & earlierEqual & swaps;
      level = (((equal & up) + up) ^ up) | equal | down | swapped;
      long rising = (down | ~(level | up)) << 1 | 1;
      long falling = (level & up) << 1;
      up = falling | ~(level | rising);
      down = level & rising;
      earlierEqual = equal;
    }
    long rows = text.length == prefix ? 0 : -1L >>> (prefix - text.length);
    return length - prefix + Long.bitCount(up & rows) - Long.bitCount(down & rows);
  }
}
