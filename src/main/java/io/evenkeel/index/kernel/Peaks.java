package io.evenkeel.index.kernel;

import java.util.Arrays;

/**
 * What bounds the scores of some postings: the most that frequency times length factor comes to, in
 * all of them and, unless they are few, in each word. A word's peak is a float of eight bits,
 * rounded up by at most 3%.
 */
final class Peaks {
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

  private final byte[] byWord;
  private final float averageLength;
  private float highest;

  /** For that average length. With no words, only the highest peak is kept. */
  Peaks(int words, float averageLength) {
    this.byWord = new byte[words];
    this.averageLength = averageLength;
  }

  void add(PostingsBuilder added) {
    TermWeight lengths = TermWeight.of(1, averageLength, added.lengths());
    int[] slots = added.slots();
    int top = Float.floatToRawIntBits(highest);
    for (int i = 0; i < added.count(); i++) {
      int slot = slots[i];
      int bits = Float.floatToRawIntBits(added.frequency(slot) * lengths.lengthFactor(slot));
      top = Math.max(top, bits);
      if (byWord.length > 0) {
        int code = Math.min(INFINITE, Math.max(1, (bits >>> DROPPED_BITS) + 1 - LOWEST));
        byWord[slot >>> 6] = (byte) Math.max(code, byWord[slot >>> 6] & 0xFF);
      }
    }
    highest = Float.intBitsToFloat(top);
  }

  long bytes() {
    return byWord.length;
  }

  float ceiling(TermWeight weight) {
    return weight.saturate(highest * scale(weight));
  }

  /** As {@link Clause#bound}, for postings with these matched positions. */
  void bound(TermWeight weight, long[] matched, Occupied words, float[] out) {
    if (byWord.length == 0) {
      Arrays.fill(out, 0, words.size(), ceiling(weight));
      words.keepOnly(matched, out);
      return;
    }
    float scale = scale(weight);
    int[] inWindow = words.window().words();
    int[] indexes = words.indexes();
    for (int i = 0; i < words.size(); i++) {
      out[i] = BY_CODE[byWord[inWindow[indexes[i]]] & 0xFF] * scale;
    }
    weight.saturate(out, words.size());
  }

  private float scale(TermWeight weight) {
    return Math.max(1, weight.averageLength() / averageLength) * TopByScore.SLACK;
  }
}
