package io.evenkeel.index.segment;

/**
 * A box around the points of each word, and of each run. A box is a <em>span</em> of latitude and
 * one of longitude. Angles are ints, in which a whole turn wraps round, so the date line is no
 * seam. A span is its middle, whose lowest bits also say how far it reaches each way, as a short
 * float.
 *
 * @param words for each run, the latitudes of its 64 words, and then their longitudes
 * @param runs the same for the 64 runs
 * @param complete for each run, the words in which every slot has a point
 */
public record Boxes(int[] words, int[] runs, long[] complete) {
  /** The ints of 64 boxes. */
  public static final int BLOCK = 2 * Slots.WORDS;

  /** The radians in one unit of an angle. */
  public static final double RADIANS = 2 * Math.PI / (1L << Integer.SIZE);

  // A reach is a float of at least 2, with five bits of its exponent and four of its fraction.
  static final int REACH_MASK = (1 << 9) - 1;
  static final int REACH_SHIFT = 19;
  static final int LEAST_REACH = Float.floatToRawIntBits(2);

  /** The latitude of an encoded point. */
  public static int north(long point) {
    return (int) (point >> 33);
  }

  public static int east(long point) {
    return (int) point;
  }

  public static float reach(int span) {
    return Float.intBitsToFloat(LEAST_REACH + ((span & REACH_MASK) << REACH_SHIFT));
  }

  /** A span that has both angles, with room for the rounding of floats. */
  public static int span(int least, int most) {
    float reach = 1.001f * (((long) most - least) / 2f + REACH_MASK + 2);
    int code = ((Float.floatToRawIntBits(reach) - LEAST_REACH) >>> REACH_SHIFT) + 1;
    return ((int) (((long) least + most) >> 1) & ~REACH_MASK) | code;
  }
}
