package io.evenkeel.index.segment;

/**
 * Brings cache lines in ahead of their use. Java has no prefetch instruction, so a byte of each is
 * read, in a loop whose misses overlap. Every address must be one that may be read.
 */
public final class Prefetch {
  public static final int LINE = 64;

  @SuppressWarnings("UnusedVariable")
  private static volatile int sink;

  private Prefetch() {}

  /** Fetches the line at one address, and those after it up to another. */
  public static void range(long from, long to) {
    int sum = 0;
    long first = from & -LINE;
    for (int line = 0, lines = (int) ((to - first + LINE - 1) / LINE); line < lines; line++) {
      sum += Memory.u8(first + (long) LINE * line);
    }
    keep(sum);
  }

  /** Fetches the lines at the first addresses of an array. */
  static void each(long[] addresses, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.u8(addresses[i]);
    }
    keep(sum);
  }

  /**
   * Stops the compiler from dropping the reads that made a sum. It almost never writes, so that
   * threads do not fight over the field.
   */
  public static void keep(int sum) {
    if (sum == Integer.MIN_VALUE) {
      sink = sum;
    }
  }
}
