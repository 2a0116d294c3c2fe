package io.evenkeel.index.base;

/**
 * Brings memory into the cache ahead of a loop that will read it.
 *
 * <p>A processor looks only a few hundred instructions ahead. A loop that does twenty of them for
 * each cache line therefore waits for few lines at once, at 40 ns or more each. The loops here do
 * nothing but read, and get a line every 7 ns. Java has no prefetch instruction, so they add up
 * what they read, and {@link #keep} stops the compiler from dropping that.
 */
final class Fetch {
  private static final int LINE = 64;

  @SuppressWarnings("UnusedVariable")
  private static volatile int sink;

  private Fetch() {}

  /** It almost never writes, so that threads do not fight over the field. */
  static void keep(int sum) {
    if (sum == Integer.MIN_VALUE) {
      sink = sum;
    }
  }

  /** Fetches the lines at the first of some places, which count from {@code start}. */
  static void each(long start, long[] places, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.u8(start + places[i]);
    }
    keep(sum);
  }

  static void range(long from, long to) {
    int sum = 0;
    long first = from & -LINE;
    for (int line = 0, lines = (int) ((to - first + LINE - 1) / LINE); line < lines; line++) {
      sum += Memory.u8(first + (long) LINE * line);
    }
    keep(sum);
  }

  /** Fetches an array's entries for some slots, or for any other indexes that are in order. */
  static void entries(long array, int bytesEach, int[] indexes, int from, int to) {
    if (to - from > 1 && (long) bytesEach * (indexes[to - 1] - indexes[from]) / LINE < to - from) {
      range(
          array + (long) bytesEach * indexes[from], array + (long) bytesEach * indexes[to - 1] + 1);
      return;
    }
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += Memory.u8(array + (long) bytesEach * indexes[i]);
    }
    keep(sum);
  }
}
