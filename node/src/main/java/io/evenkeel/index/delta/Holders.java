package io.evenkeel.index.delta;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * The slots that have a field. A field keeps its arrays by {@link #rank}, so the slots that lack it
 * cost it next to nothing. A {@link #copy} shares the arrays, and ignores later slots.
 */
final class Holders {
  private long[] words;

  /** For each word, how many holders the earlier words have. */
  private int[] before;

  private int count;
  private int end;

  Holders() {
    this(new long[0], new int[0], 0, 0);
  }

  private Holders(long[] words, int[] before, int count, int end) {
    this.words = words;
    this.before = before;
    this.count = count;
    this.end = end;
  }

  Holders copy() {
    return new Holders(words, before, count, end);
  }

  /** Takes a slot that is above all earlier ones, and returns its rank. */
  int add(int slot) {
    int word = slot >>> 6;
    words = ArrayUtil.grow(words, word + 1);
    before = ArrayUtil.grow(before, word + 1);
    Arrays.fill(before, Math.ceilDiv(end, Long.SIZE), word + 1, count);
    words[word] |= 1L << slot;
    end = slot + 1;
    return count++;
  }

  int count() {
    return count;
  }

  /** No slot from this one on has the field. */
  int end() {
    return end;
  }

  boolean has(int slot) {
    return slot < end && (words[slot >>> 6] & (1L << slot)) != 0;
  }

  /** How many holders are below the slot. */
  int rank(int slot) {
    if (slot >= end || count == end) {
      return Math.min(slot, count);
    }
    int word = slot >>> 6;
    return before[word] + Long.bitCount(words[word] & ~(-1L << slot));
  }

  long heapBytes() {
    return 8L * words.length + 4L * before.length;
  }
}
