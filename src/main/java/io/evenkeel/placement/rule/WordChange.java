package io.evenkeel.placement.rule;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.Arrays;

/** The words that a write or a move adds to one server, and those that it takes away. */
public final class WordChange {
  private static final long[] NO_WORDS = {};

  private final int listings;
  private final long[] gainedWords;
  private final long[] lostWords;
  private long listId;

  // By the list with that id. A whole listing includes the slot of the total.
  int[] gained = {};
  int[] lost = {};
  long[] unsteered = NO_WORDS;

  private WordChange(int listings, long[] gained, long[] lost) {
    this.listings = listings;
    gainedWords = gained;
    lostWords = lost;
  }

  /** A listing with these words comes. */
  public static WordChange adding(long[] words) {
    return new WordChange(1, words, NO_WORDS);
  }

  /** A listing with these words goes. */
  public static WordChange removing(long[] words) {
    return new WordChange(-1, NO_WORDS, words);
  }

  /** A listing stays, and gains and loses these words. */
  public static WordChange editing(long[] gained, long[] lost) {
    return new WordChange(0, gained, lost);
  }

  /** The edit that turns a listing with the first words into one with the second. */
  public static WordChange between(long[] before, long[] after) {
    var lost = LongHashSet.from(before);
    long[] gained = Arrays.stream(after).filter(word -> !lost.remove(word)).toArray();
    return editing(gained, lost.toArray());
  }

  /** Finds the words' slots in that list, unless they are known. */
  WordChange resolve(SteeredWords list) {
    if (listId != list.id()) {
      listId = list.id();
      long[] others = new long[gainedWords.length];
      gained = slots(list, gainedWords, listings > 0, others);
      lost = slots(list, lostWords, listings < 0, new long[lostWords.length]);
      unsteered = Arrays.copyOf(others, others.length - gained.length + (listings > 0 ? 1 : 0));
    }
    return this;
  }

  boolean gainsAny() {
    return gained.length + unsteered.length > 0;
  }

  private static int[] slots(SteeredWords list, long[] words, boolean whole, long[] others) {
    int[] found = new int[words.length + 1];
    int size = whole ? 1 : 0;
    int otherCount = 0;
    for (long word : words) {
      int slot = list.slotOf(word);
      if (slot >= 0) {
        found[size++] = slot;
      } else {
        others[otherCount++] = word;
      }
    }
    return Arrays.copyOf(found, size);
  }
}
