package io.evenkeel.index.segment;

import java.util.Arrays;

/**
 * A set of the slots of one run. Bit {@code w} of the summary says that word {@code w} has a slot.
 * The other words hold rubbish, so a set is emptied by clearing its summary, and every operation
 * takes time only for the words that are in use.
 */
public final class Slots {
  public static final int WORDS = 64;
  public static final int RUN_SHIFT = 12;
  public static final int RUN = 1 << RUN_SHIFT;

  /** How many entries past its result {@link #list} may overwrite. */
  public static final int LIST_SPARE = 4;

  public final long[] words = new long[WORDS];
  public long summary;

  /** The summary bit of a word with these slots. */
  public static long bit(long slots, int word) {
    return ((slots | -slots) >>> 63) << word;
  }

  /** The word of the lowest bit of a summary that is not empty. */
  public static int lowest(long summary) {
    return Long.numberOfTrailingZeros(summary) & (WORDS - 1);
  }

  /** The word of its run that a slot is in. */
  public static int wordOf(int slot) {
    return (slot >>> 6) & (WORDS - 1);
  }

  public static int runsOf(int slots) {
    return (slots + RUN - 1) >>> RUN_SHIFT;
  }

  public boolean isEmpty() {
    return summary == 0;
  }

  /** 1 if the set has the slot, and otherwise 0, found without a branch. */
  public int has(int slot) {
    int word = wordOf(slot);
    return (int) ((summary >>> word) & (words[word] >>> slot) & 1);
  }

  public int count() {
    int count = 0;
    for (long rest = summary; rest != 0; rest &= rest - 1) {
      count += Long.bitCount(words[lowest(rest)]);
    }
    return count;
  }

  public void set(Slots other) {
    if (other != this) {
      System.arraycopy(other.words, 0, words, 0, WORDS);
      summary = other.summary;
    }
  }

  /** Becomes the slots listed from {@code from} up to {@code to}, which are all of one run. */
  public void set(int[] slots, int from, int to) {
    Arrays.fill(words, 0);
    long used = 0;
    for (int i = from; i < to; i++) {
      words[wordOf(slots[i])] |= 1L << slots[i];
      used |= 1L << wordOf(slots[i]);
    }
    summary = used;
  }

  /** Becomes the slots of {@code a} that are in {@code others}, whose summary is given. */
  public void setAnd(Slots a, long[] others, long othersSummary) {
    long used = 0;
    for (long rest = a.summary & othersSummary; rest != 0; rest &= rest - 1) {
      int word = lowest(rest);
      long both = a.words[word] & others[word];
      words[word] = both;
      used |= bit(both, word);
    }
    summary = used;
  }

  public void setAnd(Slots a, Slots b) {
    setAnd(a, b.words, b.summary);
  }

  public void or(Slots other) {
    long own = summary;
    for (long rest = other.summary; rest != 0; rest &= rest - 1) {
      int word = lowest(rest);
      words[word] = (words[word] & -((own >>> word) & 1)) | other.words[word];
    }
    summary = own | other.summary;
  }

  public void andNot(Slots other) {
    long used = summary & ~other.summary;
    for (long rest = summary & other.summary; rest != 0; rest &= rest - 1) {
      int word = lowest(rest);
      used |= bit(words[word] &= ~other.words[word], word);
    }
    summary = used;
  }

  /**
   * Writes the slots in order, as numbered in their segment, and returns where they end. It writes
   * four at a time whether or not the word has as many, because a loop that ends after one, two or
   * three is mispredicted nearly every time.
   */
  public int list(int run, int[] out, int from) {
    int end = from;
    for (long rest = summary; rest != 0; rest &= rest - 1) {
      int word = lowest(rest);
      int first = (run << RUN_SHIFT) + (word << 6);
      long slots = words[word];
      int at = end;
      end += Long.bitCount(slots);
      do {
        out[at] = first + Long.numberOfTrailingZeros(slots);
        slots &= slots - 1;
        out[at + 1] = first + Long.numberOfTrailingZeros(slots);
        slots &= slots - 1;
        out[at + 2] = first + Long.numberOfTrailingZeros(slots);
        slots &= slots - 1;
        out[at + 3] = first + Long.numberOfTrailingZeros(slots);
        slots &= slots - 1;
        at += 4;
      } while (slots != 0);
    }
    return end;
  }
}
