package io.evenkeel.index.kernel;

/**
 * The words that a search looks at. Its own bitmaps hold just these, side by side.
 *
 * @param summary a bit for each word in the window; its first {@code summarySize} entries count
 * @param words the words in ascending order; its first {@code size} entries count
 */
record Window(long[] summary, int summarySize, int[] words, int size) {
  /** The window of a summary. {@code words} is filled, and must have room. */
  static Window of(long[] summary, int summarySize, int[] words) {
    int size = 0;
    for (int i = 0; i < summarySize; i++) {
      for (long rest = summary[i]; rest != 0; rest &= rest - 1) {
        words[size++] = Words.lowest(i, rest);
      }
    }
    return new Window(summary, summarySize, words, size);
  }

  /** Whether positions are slots. */
  boolean isPrefix() {
    return size == 0 || words[size - 1] == size - 1;
  }

  /** Writes the slots of some positions. If they are the same, so must the arrays be. */
  void slots(int[] positions, int count, int[] out) {
    if (!isPrefix()) {
      for (int i = 0; i < count; i++) {
        out[i] = words[positions[i] >>> 6] << 6 | (positions[i] & 63);
      }
    }
  }

  /** The window's words of a bitmap of slots. The result must not be changed. */
  long[] gather(long[] bitmap, Scratch scratch) {
    if (isPrefix()) {
      return bitmap;
    }
    long[] out = scratch.longs(size);
    for (int i = 0; i < size; i++) {
      out[i] = bitmap[words[i]];
    }
    return out;
  }

  /** How many slots are both among the positions and in the bitmap of slots. */
  int countBoth(long[] positions, long[] bitmap) {
    if (isPrefix()) {
      return Bitmaps.countBoth(positions, bitmap, size);
    }
    int count = 0;
    for (int i = 0; i < size; i++) {
      count += Long.bitCount(positions[i] & bitmap[words[i]]);
    }
    return count;
  }
}
