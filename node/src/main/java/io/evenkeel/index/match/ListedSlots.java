package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;

/** A list of slots in order, as a set that knows each one's index. It takes from the scratch. */
final class ListedSlots {
  final Slots set;

  /** The index of each word's first slot. */
  private final int[] firstOfWord;

  ListedSlots(int[] slots, int count, Scratch scratch) {
    set = scratch.sets.take();
    firstOfWord = scratch.ints.take();
    set.clear();
    for (int i = 0; i < count; ) {
      int word = slots[i] >>> 6;
      firstOfWord[word] = i;
      long bits = 0;
      for (; i < count && slots[i] >>> 6 == word; i++) {
        bits |= 1L << slots[i];
      }
      set.add(word, bits);
    }
  }

  int indexOf(int slot) {
    return firstOfWord[slot >>> 6] + Long.bitCount(set.words[slot >>> 6] & ~(-1L << slot));
  }
}
