package io.evenkeel.placement.bank;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.procedures.LongIntProcedure;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.function.IntPredicate;

/**
 * How much room is held for each word. The listed ones have an array, which statements read.
 *
 * <p>The others are mostly far below their cap, so a bound will do. A new claim is therefore only
 * <em>tallied</em>, in counters that many words share. Its words are entered one by one if somebody
 * needs an exact figure before it ends.
 */
final class HeldRoom {
  private static final int COUNTERS = 1 << 13;

  /** A table with room for more words is made smaller once it is nearly empty. */
  private static final int MOST_IDLE_CELLS = 1 << 16;

  private SteeredWords list = SteeredWords.NONE;
  private int[] bySlot = {0};
  private LongIntHashMap unlisted = new LongIntHashMap();

  /** The slots of the words of each claim that is tallied. */
  private final IdentityHashMap<long[], int[]> tallied = new IdentityHashMap<>();

  private int[] counters = {};

  // By word space, what no unlisted word has more of. They fall only when all words are read.
  private final int[] mostEntered = new int[WordKeys.SPACES];
  private final int[] mostTallied = new int[WordKeys.SPACES];

  /** No less than {@link #get}, and quicker. */
  int atMost(long word, int slot) {
    return slot < 0 ? atMostIn(WordKeys.spaceOf(word)) : bySlot[slot];
  }

  /** The same for any unlisted word of a word space. */
  int atMostIn(int space) {
    return mostEntered[space] + mostTallied[space];
  }

  /** The slot is the word's, or -1. */
  int get(long word, int slot) {
    if (slot >= 0) {
      return bySlot[slot];
    }
    enterTallied();
    return unlisted.get(word);
  }

  /** Holds room for each of some distinct words. The array must not be changed afterwards. */
  void hold(long[] words) {
    hold(words, list.slotsOf(words));
  }

  void hold(long[] words, int[] slots) {
    if (words.length == 0) {
      return;
    }
    if (tallied.containsKey(words)) {
      enterTallied();
    }
    counters = counters.length == 0 ? new int[COUNTERS] : counters;
    tallied.put(words, slots);
    tally(words, slots, 1);
  }

  /** Undoes {@link #hold}, and must be given the same array. */
  void release(long[] words) {
    int[] slots = tallied.remove(words);
    if (slots != null) {
      tally(words, slots, -1);
    } else {
      for (long word : words) {
        add(word, -1);
      }
      if (unlisted.keys.length > MOST_IDLE_CELLS + 16 * unlisted.size()) {
        unlisted = new LongIntHashMap(unlisted);
      }
    }
  }

  private void tally(long[] words, int[] slots, int amount) {
    for (int i = 0; i < words.length; i++) {
      if (slots[i] >= 0) {
        bySlot[slots[i]] += amount;
      } else {
        int counter = (int) words[i] & (COUNTERS - 1);
        int space = WordKeys.spaceOf(words[i]);
        counters[counter] += amount;
        mostTallied[space] = Math.max(mostTallied[space], counters[counter]);
      }
    }
  }

  /** The order of the claims changes no figure that is kept. */
  private void enterTallied() {
    if (!tallied.isEmpty()) {
      tallied.forEach(
          (words, slots) -> {
            for (int i = 0; i < words.length; i++) {
              if (slots[i] < 0) {
                counters[(int) words[i] & (COUNTERS - 1)] = 0;
                enter(words[i], 1);
              }
            }
          });
      tallied.clear();
    }
    Arrays.fill(mostTallied, 0);
  }

  private void add(long word, int amount) {
    int slot = list.slotOf(word);
    if (slot >= 0) {
      bySlot[slot] += amount;
    } else {
      enter(word, amount);
    }
  }

  private void enter(long word, int amount) {
    int held = unlisted.addTo(word, amount);
    noteEntered(word, held);
    if (held == 0) {
      unlisted.remove(word);
    }
  }

  private void noteEntered(long word, int held) {
    int space = WordKeys.spaceOf(word);
    mostEntered[space] = Math.max(mostEntered[space], held);
  }

  /** A new array. */
  int[] bySlot() {
    return bySlot.clone();
  }

  /** Passes on the unlisted words, unless every word space that may have some passes the test. */
  void forEachUnlisted(IntPredicate isOfNoInterest, LongIntProcedure action) {
    boolean any = false;
    for (int space = 0; space < WordKeys.SPACES; space++) {
      any |= atMostIn(space) > 0 && !isOfNoInterest.test(space);
    }
    if (any) {
      enterTallied();
      Arrays.fill(mostEntered, 0);
      LongIntProcedure noting =
          (word, held) -> {
            noteEntered(word, held);
            action.apply(word, held);
          };
      unlisted.forEach(noting);
    }
  }

  void relist(SteeredWords next) {
    enterTallied();
    long[] words = list.hashes();
    int[] before = bySlot;
    LongIntHashMap others = unlisted;
    list = next;
    bySlot = new int[next.size()];
    unlisted = new LongIntHashMap(others.size());
    Arrays.fill(mostEntered, 0);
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
