package io.evenkeel.index.segment;

/**
 * Some numbers cut into <em>bins</em>, in ascending order.
 *
 * @param lows each bin's least value
 * @param highs each bin's greatest value
 * @param totals for each bin and one more, how many values are in lower bins
 */
public record Cuts(long[] lows, long[] highs, int[] totals) {
  public int size() {
    return lows.length;
  }

  public long low(int bin) {
    return lows[bin];
  }

  public long high(int bin) {
    return highs[bin];
  }

  /** How many values are in lower bins. {@code bin} may be {@link #size}. */
  public int below(int bin) {
    return totals[bin];
  }

  /** The first bin with a value of at least that, or {@link #size}. */
  public int firstReaching(long value) {
    return firstReaching(highs, value);
  }

  /** How many of some ascending numbers, of which there is one at least, are below the value. */
  static int firstReaching(long[] highs, long value) {
    int bin = 0;
    for (int left = highs.length; left > 1; ) {
      int half = left >>> 1;
      bin += half & isBelow(highs[bin + half - 1], value);
      left -= half;
    }
    return bin - isBelow(highs[bin], value);
  }

  /** -1 if so, and otherwise 0, without a branch. */
  public static int isBelow(long a, long b) {
    long difference = a - b;
    return (int) ((difference ^ ((a ^ b) & (difference ^ a))) >> 63);
  }

  /** The first bin whose values are all above that, or {@link #size}. */
  public int firstAbove(long value) {
    int bin = firstReaching(value);
    return bin < lows.length && lows[bin] <= value ? bin + 1 : bin;
  }
}
