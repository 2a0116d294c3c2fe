package io.evenkeel.query;

import java.math.BigInteger;
import java.time.Duration;

/**
 * A score is a float but its sort value is a double, and a <em>mark</em> rides in the bits to
 * spare. Its low bits say which weights made the score. If the score depends on {@code now}, its
 * high bits say in which <em>period</em> of two minutes the first page was searched.
 *
 * <p>The highest bit tells the two kinds of marks apart, so that neither is read as the other. A
 * mark with that bit is <em>counted</em>: it names a version of one index's weights, and rides just
 * below its score.
 */
public final class ScoreMarks {
  /** How many of a mark's bits stand for the weights. */
  public static final int WEIGHT_BITS = 24;

  private static final int SPARE_BITS = 29;

  private static final int COUNTED = 1 << (SPARE_BITS - 1);
  private static final int WEIGHTS = (1 << WEIGHT_BITS) - 1;

  /**
   * Multiplying by this, about 2^24 over the golden ratio, puts any 256 consecutive numbers over
   * 25,000 apart. So a score that has lost its last digits does not name a neighbouring version.
   */
  private static final int SPREAD = 0x9E3779;

  private static final int UNSPREAD =
      BigInteger.valueOf(SPREAD).modInverse(BigInteger.ONE.shiftLeft(WEIGHT_BITS)).intValue();

  /** Four bits tell these apart, and from no period. */
  private static final int PERIODS = 15;

  private static final long PERIOD_MILLIS = Duration.ofMinutes(2).toMillis();

  private ScoreMarks() {}

  /**
   * The mark in a cursor's score, or 0. {@code timed} says whether the score depends on {@code
   * now}.
   */
  public static int in(double score, boolean timed) {
    int spare = (int) Double.doubleToRawLongBits(score) & ((1 << SPARE_BITS) - 1);
    // The few digits of a hit's own score are no mark, whatever bits they come to as a double.
    boolean plain = score == Double.parseDouble(Float.toString((float) score));
    return plain || (!timed && periodBits(spare) != 0) ? 0 : spare;
  }

  /** The score with that mark in place of any other. */
  public static double marked(double value, int mark) {
    float score = (float) value;
    // Zero is zero on any weights, and marked it reads as 1e-315. But time brings others down to
    // it.
    if (!Float.isFinite(score) || (score == 0 && periodBits(mark) == 0)) {
      return score;
    }
    // A counted mark is over half of the way to the next float, so it starts from the one before.
    long below = isCounted(mark) && score != 0 ? 1L << SPARE_BITS : 0;
    return Double.longBitsToDouble(Double.doubleToRawLongBits(score) - below + mark);
  }

  /** The mark of some weights and a period, which may be 0. */
  public static int of(int weights, long period) {
    return period == 0 ? weights : weights | ((1 + Math.floorMod(period, PERIODS)) << WEIGHT_BITS);
  }

  /** The same for a counted one. */
  public static int counted(int weights, long period) {
    return COUNTED | of((weights * SPREAD) & WEIGHTS, period);
  }

  public static boolean isCounted(int mark) {
    return (mark & COUNTED) != 0;
  }

  public static int weightsOf(int mark) {
    return (isCounted(mark) ? mark * UNSPREAD : mark) & WEIGHTS;
  }

  private static int periodBits(int mark) {
    return (mark & ~COUNTED) >> WEIGHT_BITS;
  }

  /**
   * The latest period that a mark can name, or else the present one. It can name the next, since
   * another router's clock may be ahead.
   */
  static long period(int mark, long nowMillis) {
    long present = 1 + Math.floorDiv(nowMillis, PERIOD_MILLIS);
    int named = periodBits(mark) - 1;
    return named < 0 ? present : present + 1 - Math.floorMod(present + 1 - named, PERIODS);
  }

  /** A period stands for its end, so that no listing of the past seems to be of the future. */
  static long endMillis(long period) {
    return period * PERIOD_MILLIS - 1;
  }
}
