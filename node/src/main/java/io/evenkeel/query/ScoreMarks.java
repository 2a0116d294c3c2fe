package io.evenkeel.query;

import java.time.Duration;

/**
 * A score is a float but its sort value is a double, and a <em>mark</em> rides in the bits to
 * spare. Its low bits say which weights made the score. If the score depends on {@code now}, its
 * high bits say in which <em>period</em> of two minutes the first page was searched.
 */
public final class ScoreMarks {
  /** How many of a mark's bits stand for the weights. */
  public static final int WEIGHT_BITS = 24;

  private static final int SPARE_BITS = 29;

  /** Four bits tell these apart, and from no period. A fifth would round to another float. */
  private static final int PERIODS = 15;

  private static final long PERIOD_MILLIS = Duration.ofMinutes(2).toMillis();

  private ScoreMarks() {}

  /**
   * The mark in a cursor's score, or 0. {@code timed} says whether the score depends on {@code
   * now}.
   */
  public static int in(double score, boolean timed) {
    long spare = Double.doubleToRawLongBits(score) & ((1L << SPARE_BITS) - 1);
    // The few digits of a hit's own score are no mark, whatever bits they come to as a double.
    boolean plain = score == Double.parseDouble(Float.toString((float) score));
    return plain || spare >> WEIGHT_BITS > (timed ? PERIODS : 0) ? 0 : (int) spare;
  }

  /** The score with that mark in place of any other. */
  public static double marked(double value, int mark) {
    float score = (float) value;
    // Zero is zero on any weights, and marked it reads as 1e-315. But time brings others down to
    // it.
    boolean markable = Float.isFinite(score) && (score != 0 || mark >> WEIGHT_BITS != 0);
    return Double.longBitsToDouble(Double.doubleToRawLongBits(score) | (markable ? mark : 0));
  }

  /** The mark of some weights and a period, which may be 0. */
  public static int of(int weights, long period) {
    return period == 0 ? weights : weights | ((1 + Math.floorMod(period, PERIODS)) << WEIGHT_BITS);
  }

  public static int weightsOf(int mark) {
    return mark & ((1 << WEIGHT_BITS) - 1);
  }

  /**
   * The latest period that a mark can name, or else the present one. It can name the next, since
   * another router's clock may be ahead.
   */
  static long period(int mark, long nowMillis) {
    long present = 1 + Math.floorDiv(nowMillis, PERIOD_MILLIS);
    int named = (mark >> WEIGHT_BITS) - 1;
    return named < 0 ? present : present + 1 - Math.floorMod(present + 1 - named, PERIODS);
  }

  /** A period stands for its end, so that no listing of the past seems to be of the future. */
  static long endMillis(long period) {
    return period * PERIOD_MILLIS - 1;
  }
}
