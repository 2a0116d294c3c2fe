package io.evenkeel.index.kernel;

/**
 * What bounds the scores of some postings: the most that frequency times length factor comes to, in
 * all of them and in each stretch of words. A stretch's peak is a float of eight bits, rounded up
 * by at most 3%. A later version shares the array, and only raises its peaks.
 *
 * @param shift a stretch is two to this power words
 * @param averageLength what the length factors are for
 */
record Peaks(byte[] byStretch, int shift, float averageLength, float highest) {
  private static final int DROPPED_BITS = 18;
  private static final int LOWEST = Float.floatToRawIntBits(0.25f) >>> DROPPED_BITS;
  private static final int INFINITE = 255;
  private static final float[] BY_CODE = new float[INFINITE + 1];

  static {
    for (int code = 1; code < INFINITE; code++) {
      BY_CODE[code] = Float.intBitsToFloat((LOWEST + code) << DROPPED_BITS);
    }
    BY_CODE[INFINITE] = Float.POSITIVE_INFINITY;
  }

  /** No peaks yet, for that many words in at most that many stretches, or else in one. */
  static Peaks none(int words, int stretches, float averageLength) {
    int shift = Integer.SIZE - Integer.numberOfLeadingZeros((words - 1) / Math.max(1, stretches));
    return new Peaks(new byte[((words - 1) >> shift) + 1], shift, averageLength, 0);
  }

  Peaks plus(PostingsBuilder added) {
    TermWeight lengths = TermWeight.of(1, averageLength, added.lengths());
    int[] slots = added.slots();
    int top = Float.floatToRawIntBits(highest);
    for (int i = 0; i < added.count(); i++) {
      int slot = slots[i];
      int bits = Float.floatToRawIntBits(added.frequency(slot) * lengths.lengthFactor(slot));
      top = Math.max(top, bits);
      int code = Math.min(INFINITE, Math.max(1, (bits >>> DROPPED_BITS) + 1 - LOWEST));
      int stretch = slot >>> 6 >>> shift;
      byStretch[stretch] = (byte) Math.max(code, byStretch[stretch] & 0xFF);
    }
    return new Peaks(byStretch, shift, averageLength, Float.intBitsToFloat(top));
  }

  long bytes() {
    return byStretch.length;
  }

  float ceiling(TermWeight weight) {
    return weight.saturate(highest * scale(weight));
  }

  /** As {@link Clause#bound}, for postings with these matched positions. */
  void bound(TermWeight weight, long[] matched, Occupied words, float[] out) {
    float scale = scale(weight);
    int[] inWindow = words.window().words();
    int[] indexes = words.indexes();
    for (int i = 0; i < words.size(); i++) {
      out[i] = BY_CODE[byStretch[inWindow[indexes[i]] >>> shift] & 0xFF] * scale;
    }
    weight.saturate(out, words.size());
    if (shift > 0) {
      words.keepOnly(matched, out);
    }
  }

  private float scale(TermWeight weight) {
    return Math.max(1, weight.averageLength() / averageLength) * TopByScore.SLACK;
  }
}
