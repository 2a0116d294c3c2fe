package io.evenkeel.index.kernel;

/**
 * Matches to score together. Going through them clause by clause makes short loops whose cache
 * misses overlap.
 */
final class Batch {
  /** A batch this full has no room for another word. */
  static final int FULL = 128;

  static final int CAPACITY = FULL + Long.SIZE;

  final int[] positions;
  final int[] slots;
  int size;

  Batch(Scratch scratch) {
    positions = scratch.ints(CAPACITY);
    slots = scratch.ints(CAPACITY);
  }

  /** Adds bits of the window's word at that index. */
  void add(Window window, int index, long bits) {
    int word = window.words()[index];
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      positions[size] = Words.lowest(index, rest);
      slots[size++] = Words.lowest(word, rest);
    }
  }

  /** Sets to zero the scores of those that are not among the matched positions. */
  void keepOnly(long[] matched, float[] scores) {
    for (int i = 0; i < size; i++) {
      scores[i] *= (float) (matched[positions[i] >>> 6] >>> positions[i] & 1);
    }
  }
}
