package io.evenkeel.placement.bank;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.procedures.LongIntProcedure;
import io.evenkeel.index.segment.Prefetch;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.IdentityHashMap;

/** How much room is held for each word. The listed ones have an array, which statements read. */
final class HeldRoom {
  private static final class Amounts extends LongIntHashMap {
    Amounts(int expected) {
      super(expected);
    }

    /** Reads where the word is looked for first. */
    int prefetch(long word) {
      int cell = word == 0 ? 0 : hashKey(word) & mask;
      return (int) keys[cell] + values[cell];
    }
  }

  private SteeredWords list = SteeredWords.NONE;
  private int[] bySlot = {0};
  private Amounts unlisted = new Amounts(0);

  /** No unlisted word has more held. It falls only when they are all read. */
  private int mostUnlisted;

  /** The slots of the words of claims that are held, which spares their ends the search. */
  private final IdentityHashMap<long[], int[]> slotsOfHeld = new IdentityHashMap<>();

  /** No less than {@link #get}, and quicker. */
  int atMost(int slot) {
    return slot < 0 ? mostUnlisted : bySlot[slot];
  }

  /** The slot is the word's, or -1. */
  int get(long word, int slot) {
    return slot < 0 ? unlisted.get(word) : bySlot[slot];
  }

  void add(long[] words, int amount) {
    int[] known = slotsOfHeld.remove(words);
    add(words, known != null ? known : list.slotsOf(words), amount);
  }

  /** The same array must be given to take the amount off again. */
  void add(long[] words, int[] slots, int amount) {
    if (amount > 0) {
      slotsOfHeld.put(words, slots);
    }
    // A load holds megabytes of unlisted words. Fetched together, their cache misses overlap.
    long[] others = new long[words.length];
    int count = 0;
    for (int i = 0; i < words.length; i++) {
      int isUnlisted = slots[i] >> 31;
      bySlot[slots[i] & ~isUnlisted] += amount & ~isUnlisted;
      others[count] = words[i];
      count -= isUnlisted;
    }
    int read = 0;
    for (int i = 0; i < count; i++) {
      read += unlisted.prefetch(others[i]);
    }
    Prefetch.keep(read);
    for (int i = 0; i < count; i++) {
      add(others[i], -1, amount);
    }
  }

  private void add(long word, int amount) {
    add(word, list.slotOf(word), amount);
  }

  private void add(long word, int slot, int amount) {
    if (slot >= 0) {
      bySlot[slot] += amount;
    } else {
      int index = unlisted.indexOf(word);
      int held = amount + (unlisted.indexExists(index) ? unlisted.indexGet(index) : 0);
      mostUnlisted = Math.max(mostUnlisted, held);
      if (!unlisted.indexExists(index)) {
        unlisted.indexInsert(index, word, held);
      } else if (held == 0) {
        unlisted.indexRemove(index);
      } else {
        unlisted.indexReplace(index, held);
      }
    }
  }

  /** A new array. */
  int[] bySlot() {
    return bySlot.clone();
  }

  void forEachUnlisted(LongIntProcedure action) {
    mostUnlisted = 0;
    if (!unlisted.isEmpty()) {
      LongIntProcedure noting =
          (word, held) -> {
            mostUnlisted = Math.max(mostUnlisted, held);
            action.apply(word, held);
          };
      unlisted.forEach(noting);
    }
  }

  void relist(SteeredWords next) {
    long[] words = list.hashes();
    int[] before = bySlot;
    LongIntHashMap others = unlisted;
    list = next;
    slotsOfHeld.clear();
    bySlot = new int[next.size()];
    unlisted = new Amounts(others.size());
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
