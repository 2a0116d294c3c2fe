package io.evenkeel.index.kernel;

/**
 * Matches to score together. Going through them clause by clause makes short loops whose cache
 * misses overlap.
 */
final class Batch {
  /** A batch this full has no room for another word. */
  static final int FULL = 192;

  static final int CAPACITY = FULL + Long.SIZE + Words.OVERRUN;

  final int[] positions;
  final int[] slots;
  int size;

  private final Window window;

  Batch(Window window, Scratch scratch) {
    this.window = window;
    positions = scratch.ints(CAPACITY);
    slots = window.isPrefix() ? positions : scratch.ints(CAPACITY);
  }

  /** Adds bits of the window's word at that index. */
  void add(int index, long bits) {
    size = Words.append(index, bits, positions, size);
  }

  /** Fills in the slots of what has been added. */
  void locate() {
    window.slots(positions, size, slots);
  }

  boolean hasAny(long[] matched) {
    for (int i = 0; i < size; i++) {
      if (Words.get(matched, positions[i])) {
        return true;
      }
    }
    return false;
  }

  /** Sets to zero the scores of those that are not among the matched positions. */
  void keepOnly(long[] matched, float[] scores) {
    for (int i = 0; i < size; i++) {
      scores[i] *= (float) (int) (matched[positions[i] >>> 6] >>> positions[i] & 1);
    }
  }
}
