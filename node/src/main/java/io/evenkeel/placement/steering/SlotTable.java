package io.evenkeel.placement.steering;

import com.carrotsearch.hppc.BitMixer;

/**
 * Finds a word's place among some words, by cuckoo hashing. Whether a listing's next word is among
 * them is as good as random, so it looks without a branch, and the cache misses of many look-ups
 * overlap. Immutable.
 */
final class SlotTable {
  private static final int MOST_EVICTIONS = 500;

  private final long[] words;

  /** Each word's slot is in one of its two cells. An empty cell names slot 0. */
  private final int[] cells;

  private final long seed;

  private SlotTable(long[] words, long seed) {
    this.words = words;
    this.seed = seed;
    cells = new int[2 * Integer.highestOneBit(words.length * 9 / 4)];
  }

  /** There must be at least one word. */
  static SlotTable of(long[] words) {
    for (long attempt = 1; ; attempt++) {
      var table = new SlotTable(words, BitMixer.mix64(attempt));
      if (table.fill()) {
        return table;
      }
    }
  }

  /** The word's first index, or -1. */
  int slotOf(long word) {
    long hash = BitMixer.mix64(word ^ seed);
    return slotIn(cell(hash), word) & slotIn(cell(hash >>> Integer.SIZE), word);
  }

  private int cell(long hash) {
    return (int) hash & (cells.length - 1);
  }

  private int slotIn(int cell, long word) {
    int slot = cells[cell];
    long difference = words[slot] ^ word;
    return slot | (int) ((difference | -difference) >> 63);
  }

  /** Slot 0 is never placed, so one of its cells must stay empty. */
  private boolean fill() {
    for (int slot = 1; slot < words.length; slot++) {
      if (slotOf(words[slot]) < 0 && !place(slot)) {
        return false;
      }
    }
    return slotOf(words[0]) == 0;
  }

  private boolean place(int slot) {
    for (int evictions = 0, homeless = slot, left = -1; evictions < MOST_EVICTIONS; evictions++) {
      long hash = BitMixer.mix64(words[homeless] ^ seed);
      left = cell(hash) != left ? cell(hash) : cell(hash >>> Integer.SIZE);
      int evicted = cells[left];
      cells[left] = homeless;
      if (evicted == 0) {
        return true;
      }
      homeless = evicted;
    }
    return false;
  }
}
