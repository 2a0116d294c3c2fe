package io.evenkeel.index.kernel;

/** Loops over the first {@code size} words of bitmaps, simple enough for the JIT to vectorize. */
final class Words {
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

  /** Floats that are not negative are in the order of their bits, and ints compare faster. */
  static float maxOfPositive(float[] values, int size) {
    int max = 0;
    for (int i = 0; i < size; i++) {
      max = Math.max(max, Float.floatToRawIntBits(values[i]));
    }
    return Float.intBitsToFloat(max);
  }

  /** The {@code count} bits that are set, in ascending order. */
  static int[] list(long[] bitmap, int size, int count, Scratch scratch) {
    int[] bits = scratch.ints(count + 4);
    int at = 0;
    for (int word = 0; word < size; word++) {
      long rest = bitmap[word];
      int end = at + Long.bitCount(rest);
      // Four at a time, past the end if need be, spares most words a mispredicted branch.
      do {
        for (int step = 0; step < 4; step++) {
          bits[at + step] = lowest(word, rest);
          rest &= rest - 1;
        }
        at += 4;
      } while (rest != 0);
      at = end;
    }
    return bits;
  }

  static void and(long[] a, long[] b, long[] out, int size) {
    for (int i = 0; i < size; i++) {
      out[i] = a[i] & b[i];
    }
  }

  static void andNot(long[] a, long[] b, long[] out, int size) {
    for (int i = 0; i < size; i++) {
      out[i] = a[i] & ~b[i];
    }
  }

  static void or(long[] a, long[] b, long[] out, int size) {
    for (int i = 0; i < size; i++) {
      out[i] = a[i] | b[i];
    }
  }

  static int count(long[] a, int size) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      count += Long.bitCount(a[i]);
    }
    return count;
  }

  static int countBoth(long[] a, long[] b, int size) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      count += Long.bitCount(a[i] & b[i]);
    }
    return count;
  }
}
