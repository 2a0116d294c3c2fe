package io.evenkeel.index.segment;

/** A field's numbers cut into up to 64 ranges, in ascending order. A slot has one value at most. */
public abstract class Bins {
  public static final int MOST = 64;

  private final long[] lows;
  private final long[] highs;
  private final int[] below;

  /** For each bin, its least and greatest value, and for one more, the slots in all lower bins. */
  protected Bins(long[] lows, long[] highs, int[] below) {
    this.lows = lows;
    this.highs = highs;
    this.below = below;
  }

  public final int size() {
    return lows.length;
  }

  public final long low(int bin) {
    return lows[bin];
  }

  public final long high(int bin) {
    return highs[bin];
  }

  /** How many slots are in lower bins. {@code bin} may be {@link #size}. */
  public final int below(int bin) {
    return below[bin];
  }

  /** The first bin with a value of at least that, or {@link #size}. */
  public final int firstReaching(long value) {
    return firstReaching(highs, value);
  }

  /** The same for bins with these greatest values. */
  public static int firstReaching(long[] highs, long value) {
    int bin = 0;
    for (int step = MOST; step > 0; step >>>= 1) {
      bin += bin + step <= highs.length && highs[bin + step - 1] < value ? step : 0;
    }
    return bin;
  }

  /** The first bin whose values are all above that, or {@link #size}. */
  public final int firstAbove(long value) {
    int bin = firstReaching(value);
    return bin < lows.length && lows[bin] <= value ? bin + 1 : bin;
  }

  /** Sets {@code out} to the slots of {@code in} whose bin is from one up to the other. */
  public abstract void match(int run, int fromBin, int toBin, Slots in, Slots out);

  /** The value of a slot, or {@code missing}. */
  public abstract long value(int slot, long missing);

  /**
   * Counts slots by bin, with those that have no value under {@link #MOST}. It also lists the slots
   * of the bins in {@code listed}, and returns how many they are.
   */
  public abstract int count(int[] slots, int from, int to, int[] counts, long listed, int[] list);
}
