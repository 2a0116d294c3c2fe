package io.evenkeel.index.kernel;

import java.util.Arrays;

/** Loops over the first {@code size} words of bitmaps, simple enough for the JIT to vectorize. */
final class Bitmaps {
  private Bitmaps() {}

  /** The union of some bitmaps, which may be one of them. */
  static long[] any(long[][] bitmaps, int size, Scratch scratch) {
    if (bitmaps.length == 1) {
      return bitmaps[0];
    }
    long[] out = scratch.longs(size);
    if (bitmaps.length == 0) {
      Arrays.fill(out, 0, size, 0);
    }
    for (int i = 1; i < bitmaps.length; i++) {
      or(i == 1 ? bitmaps[0] : out, bitmaps[i], out, size);
    }
    return out;
  }

  /** Sets the bits that both have. */
  static void orBoth(long[] a, long[] b, long[] out, int size) {
    for (int i = 0; i < size; i++) {
      out[i] |= a[i] & b[i];
    }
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
