package io.evenkeel.index.base;

/**
 * How many bytes a base spends on being quick to search. The answers are the same in each. See
 * journal/lean-bases.md for the figures.
 */
public enum Layout {
  /**
   * For listings that every search reads. It is a sixth larger than the next, and 2 to 6% quicker.
   */
  QUICK(96, KeyEntry.BITMAP_FROM, 2_048),

  /** For those that only covers read. */
  LEAN(KeyEntry.BITMAP_FROM, KeyEntry.BITMAP_FROM, 2_048),

  /** A seventh smaller again, and about a third slower. */
  LEANEST(10, 10, 0);

  private final int termBitmapFrom;
  private final int otherBitmapFrom;
  private final int mostCommon;

  Layout(int termBitmapFrom, int otherBitmapFrom, int mostCommon) {
    this.termBitmapFrom = termBitmapFrom;
    this.otherBitmapFrom = otherBitmapFrom;
    this.mostCommon = mostCommon;
  }

  /** A key in more than one slot of this many has a bitmap. */
  int bitmapFrom(boolean isTerm) {
    return isTerm ? termBitmapFrom : otherBitmapFrom;
  }

  /** How many terms of a field may have {@link PairLists}. */
  int mostCommon() {
    return mostCommon;
  }
}
