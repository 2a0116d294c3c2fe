package io.evenkeel.index.facet;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Counts by number, with a bit for each that is in use, so that a few are quick to list. */
final class Tally {
  private static final int FEW = 256;
  private static final int LANES = 4;

  /** What {@link #drain} found. */
  int[] numbers = {};

  int[] counts = {};

  /** By number plus one. All are 0 between uses. */
  private int[] byNumber = {};

  private long[] used = {};
  private final int[] lanes = new int[LANES * FEW];
  private int words;
  private boolean allUsed;

  /** Gets ready for numbers below that. */
  void start(int size) {
    if (words > 0) {
      drain(); // The last search failed half way.
    }
    words = (size + Long.SIZE) >>> 6;
    allUsed = false;
    byNumber = ArrayUtil.grow(byNumber, words * Long.SIZE);
    used = ArrayUtil.grow(used, words);
    numbers = ArrayUtil.growNoCopy(numbers, byNumber.length + 1);
    counts = ArrayUtil.growNoCopy(counts, byNumber.length + 1);
  }

  /**
   * Adds {@code step} for each of some numbers. A 0 among them stands for none.
   *
   * @param many whether so many will come that all numbers may as well be listed
   */
  void addAll(int[] numbersPlusOne, int length, int step, boolean many) {
    int[] tally = byNumber;
    allUsed |= many;
    if (words * Long.SIZE <= FEW && length > 2 * FEW) {
      addInLanes(numbersPlusOne, length, step);
    } else {
      for (int i = 0; i < length; i++) {
        tally[numbersPlusOne[i]] += step;
      }
    }
    for (int i = 0; i < length && !many; i++) {
      used[numbersPlusOne[i] >>> 6] |= 1L << numbersPlusOne[i];
    }
  }

  /** With few numbers, each addition would wait for the last one to the same count. */
  private void addInLanes(int[] numbersPlusOne, int length, int step) {
    for (int i = 0; i < length; i++) {
      lanes[(numbersPlusOne[i] * LANES + (i & (LANES - 1))) & (LANES * FEW - 1)]++;
    }
    for (int at = 0; at < LANES * words * Long.SIZE; at += LANES) {
      byNumber[at / LANES] += step * (lanes[at] + lanes[at + 1] + lanes[at + 2] + lanes[at + 3]);
    }
    Arrays.fill(lanes, 0, LANES * words * Long.SIZE, 0);
  }

  void add(int number, int count) {
    byNumber[number + 1] += count;
    used[(number + 1) >>> 6] |= 1L << (number + 1);
  }

  /** Moves the counts that are not 0 to {@link #numbers} and {@link #counts}, in order. */
  int drain() {
    byNumber[0] = 0;
    int size = 0;
    for (int word = 0; word < words; word++) {
      for (long rest = allUsed ? -1 : used[word]; rest != 0; rest &= rest - 1) {
        int at = (word << 6) + Long.numberOfTrailingZeros(rest);
        numbers[size] = at - 1;
        counts[size] = byNumber[at];
        size += -byNumber[at] >>> 31;
        byNumber[at] = 0;
      }
      used[word] = 0;
    }
    words = 0;
    return size;
  }
}
