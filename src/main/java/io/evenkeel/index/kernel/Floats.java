package io.evenkeel.index.kernel;

/** Loops over the first {@code size} scores of arrays, simple enough for the JIT to vectorize. */
final class Floats {
  private Floats() {}

  static void add(float[] scores, float[] sums, int size) {
    for (int i = 0; i < size; i++) {
      sums[i] += scores[i];
    }
  }

  static void add(float[] scores, double[] sums, int size) {
    for (int i = 0; i < size; i++) {
      sums[i] += scores[i];
    }
  }

  static void add(double[] scores, float[] sums, int size) {
    for (int i = 0; i < size; i++) {
      sums[i] += (float) scores[i];
    }
  }

  static void raise(float[] best, float[] scores, int size) {
    for (int i = 0; i < size; i++) {
      best[i] = Math.max(best[i], scores[i]);
    }
  }

  /** The lowest score. Floats that are not negative are in the order of their bits. */
  static float min(float[] scores, int size) {
    int min = Integer.MAX_VALUE;
    for (int i = 0; i < size; i++) {
      min = Math.min(min, Float.floatToRawIntBits(scores[i]));
    }
    return Float.intBitsToFloat(min);
  }

  /** The index of the first of the highest scores in a range that is not empty. */
  static int highest(float[] scores, int from, int to) {
    long best = 0;
    for (int i = from; i < to; i++) {
      best = Math.max(best, (long) Float.floatToRawIntBits(scores[i]) << 32 | (to - i));
    }
    return to - (int) best;
  }
}
