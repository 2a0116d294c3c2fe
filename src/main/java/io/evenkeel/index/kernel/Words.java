package io.evenkeel.index.kernel;

/** The arithmetic of bits and words. */
final class Words {
  /** How far past its end {@link #append} may write. */
  static final int OVERRUN = 4;

  private Words() {}

  /** The number of words that hold that many bits. */
  static int toHold(int bits) {
    return (bits + 63) >>> 6;
  }

  static boolean get(long[] bitmap, int bit) {
    return (bitmap[bit >>> 6] & (1L << bit)) != 0;
  }

  static void set(long[] bitmap, int bit) {
    bitmap[bit >>> 6] |= 1L << bit;
  }

  /** The bit of the bitmap that is the lowest one set in its word. */
  static int lowest(int word, long bits) {
    return word << 6 | Long.numberOfTrailingZeros(bits);
  }

  /**
   * A word's slots below an edition's size, of which it has some. Another thread may be halfway
   * through giving a column later ones.
   */
  static long below(int size, int word) {
    return word < size >>> 6 ? -1 : (1L << size) - 1;
  }

  static int oneIfAny(long bits) {
    return (int) ((bits | -bits) >>> 63);
  }

  /** Lists a word's bits from {@code at} on, and returns where they end. */
  static int append(int word, long bits, int[] list, int at) {
    long rest = bits;
    int next = at;
    // Several at a time, past the end if need be, spares most words a mispredicted branch.
    do {
      for (int step = 0; step < OVERRUN; step++) {
        list[next + step] = lowest(word, rest);
        rest &= rest - 1;
      }
      next += OVERRUN;
    } while (rest != 0);
    return at + Long.bitCount(bits);
  }
}
