package io.evenkeel.placement.bank;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.procedures.LongIntProcedure;
import io.evenkeel.placement.steering.SteeredWords;

/** How much room is held for each word. The listed ones have an array, which statements read. */
final class HeldRoom {
  private SteeredWords list = SteeredWords.NONE;
  private int[] bySlot = {0};
  private LongIntHashMap unlisted = new LongIntHashMap();

  /** The slot is the word's, or -1. */
  int get(long word, int slot) {
    return slot < 0 ? unlisted.get(word) : bySlot[slot];
  }

  void add(long[] words, int amount) {
    for (long word : words) {
      add(word, amount);
    }
  }

  private void add(long word, int amount) {
    add(word, list.slotOf(word), amount);
  }

  void add(long word, int slot, int amount) {
    if (slot >= 0) {
      bySlot[slot] += amount;
    } else if (unlisted.addTo(word, amount) == 0) {
      unlisted.remove(word);
    }
  }

  /** A new array. */
  int[] bySlot() {
    return bySlot.clone();
  }

  void forEachUnlisted(LongIntProcedure action) {
    if (!unlisted.isEmpty()) {
      unlisted.forEach(action);
    }
  }

  void relist(SteeredWords next) {
    long[] words = list.hashes();
    int[] before = bySlot;
    LongIntHashMap others = unlisted;
    list = next;
    bySlot = new int[next.size()];
    unlisted = new LongIntHashMap(others.size());
    for (int slot = 0; slot < before.length; slot++) {
      if (before[slot] != 0) {
        add(words[slot], before[slot]);
      }
    }
    for (var other : others) {
      add(other.key, other.value);
    }
  }
}
