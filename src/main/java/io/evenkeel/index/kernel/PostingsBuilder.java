package io.evenkeel.index.kernel;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;

/** Collects slots in any order, for postings to read in ascending order. */
final class PostingsBuilder {
  /** Room for a table's slots, which is too much to allocate for each term. */
  private record Arena(long[] slots, byte[] frequencies) {}

  private static final int LARGE = 255;
  private static final ThreadLocal<Arena> ARENA = new ThreadLocal<>();

  private final long[] slots;
  private final byte[] frequencies;
  private final IntIntHashMap largeFrequencies = new IntIntHashMap(0);
  private final int firstWord;
  private final int endWord;
  private final Lengths lengths;

  /**
   * For the slots from {@code first} up to {@code end}. A thread can use only its newest builder.
   */
  PostingsBuilder(int first, int end, Lengths lengths) {
    this.firstWord = first >>> 6;
    this.endWord = Words.toHold(end);
    this.lengths = lengths;
    Arena arena = ARENA.get();
    if (arena == null || arena.slots().length < endWord) {
      int words = endWord + endWord / 4;
      arena = new Arena(new long[words], new byte[words * Long.SIZE]);
      ARENA.set(arena);
    }
    slots = arena.slots();
    frequencies = arena.frequencies();
    Arrays.fill(slots, firstWord, endWord, 0);
  }

  /** Adding a slot again does no harm. */
  void add(int slot, int frequency) {
    Words.set(slots, slot);
    frequencies[slot] = (byte) Math.min(frequency, LARGE);
    if (frequency >= LARGE) {
      largeFrequencies.put(slot, frequency);
    }
  }

  int firstWord() {
    return firstWord;
  }

  int endWord() {
    return endWord;
  }

  long word(int word) {
    return slots[word];
  }

  int frequency(int slot) {
    int frequency = frequencies[slot] & 0xFF;
    return frequency == LARGE ? largeFrequencies.get(slot) : frequency;
  }

  Lengths lengths() {
    return lengths;
  }

  int count() {
    int count = 0;
    for (int word = firstWord; word < endWord; word++) {
      count += Long.bitCount(slots[word]);
    }
    return count;
  }

  /** Postings of just these slots, in the form that takes less memory. */
  Postings smallest(Table table) {
    boolean common = count() > 16 * table.words();
    return common ? dense(table) : appendTo(SparsePostings.empty(table.words()));
  }

  Postings dense(Table table) {
    return appendTo(new DensePostings(table.words(), lengths.ownAverage()));
  }

  Postings appendTo(Postings earlier) {
    return count() == 0 ? earlier : earlier.plus(this);
  }
}
