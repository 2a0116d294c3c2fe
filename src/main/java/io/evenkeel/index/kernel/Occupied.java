package io.evenkeel.index.kernel;

/**
 * The words of a bitmap of positions that are not empty.
 *
 * @param indexes of those words within the window, ascending; the first {@code size} entries count
 */
record Occupied(Window window, long[] positions, int[] indexes, int size) {
  static Occupied of(Window window, long[] positions, Scratch scratch) {
    int[] indexes = scratch.ints(window.size() + 1);
    int size = 0;
    for (int i = 0; i < window.size(); i++) {
      indexes[size] = i;
      size += Words.oneIfAny(positions[i]);
    }
    return new Occupied(window, positions, indexes, size);
  }

  /** Sets to zero the bounds of the words in which none of the positions is a matched one. */
  void keepOnly(long[] matched, float[] bounds) {
    for (int i = 0; i < size; i++) {
      bounds[i] *= (float) Words.oneIfAny(matched[indexes[i]] & positions[indexes[i]]);
    }
  }
}
