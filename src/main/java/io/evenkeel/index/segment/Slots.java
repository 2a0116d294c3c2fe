package io.evenkeel.index.segment;

/**
 * A set of one segment's slots, in three levels. A bit of {@link #runs} says that the run has a
 * slot, and a bit of the run's summary says that the word has one. All other summaries and words
 * hold rubbish, so a set is emptied at a stroke, and an operation takes time only for the words
 * that are in use.
 *
 * <p>The loops here and over sets elsewhere have no branch that depends on what they read. So the
 * processor runs ahead, and waits for many cache misses at once.
 */
public final class Slots {
  public static final int WORDS = 64;
  public static final int RUN_SHIFT = 12;
  public static final int RUN = 1 << RUN_SHIFT;

  /** How many entries past its result {@link #list} may overwrite. */
  public static final int LIST_SPARE = 4;

  public final long[] words;
  public final long[] summaries;
  public long runs;

  /** An empty set with room for that many slots. */
  public Slots(int slots) {
    summaries = new long[runsOf(slots)];
    words = new long[WORDS * summaries.length];
  }

  /** The slots from one up to another. */
  public static Slots range(int from, int to) {
    var set = new Slots(to);
    for (int word = from >>> 6; word << 6 < to; word++) {
      long fromOn = word == from >>> 6 ? -1L << from : -1;
      set.add(word, fromOn & (word == to >>> 6 ? ~(-1L << to) : -1));
    }
    return set;
  }

  /** The bit at that place, modulo 64, if there is anything in {@code contents}. */
  public static long bit(long contents, int place) {
    return ((contents | -contents) >>> 63) << place;
  }

  /** The place of the lowest bit, of which there must be one. */
  public static int lowest(long bits) {
    return Long.numberOfTrailingZeros(bits) & (WORDS - 1);
  }

  /** The word of its run that a slot is in. */
  public static int wordOf(int slot) {
    return (slot >>> 6) & (WORDS - 1);
  }

  public static int runsOf(int slots) {
    return (slots + RUN - 1) >>> RUN_SHIFT;
  }

  public boolean isEmpty() {
    return runs == 0;
  }

  public void clear() {
    runs = 0;
  }

  /** A run's summary, which is 0 if the run is not in use. */
  public long summary(int run) {
    return summaries[run] & -((runs >>> run) & 1);
  }

  /** Sets a run's summary, and returns the run's bit if it is in use. */
  public long summarise(int run, long summary) {
    summaries[run] = summary;
    return bit(summary, run);
  }

  /** 1 if the set has the slot, and otherwise 0. */
  public int has(int slot) {
    int run = slot >>> RUN_SHIFT;
    return (int)
        ((runs >>> run) & (summaries[run] >>> (slot >>> 6)) & (words[slot >>> 6] >>> slot) & 1);
  }

  /** Adds some slots of a word. */
  public void add(int word, long slots) {
    int run = word >>> 6;
    long summary = summary(run);
    words[word] = (words[word] & -((summary >>> word) & 1)) | slots;
    runs |= summarise(run, summary | bit(slots, word));
  }

  public int count() {
    int count = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int first = lowest(left) << 6;
      for (long rest = summaries[first >>> 6]; rest != 0; rest &= rest - 1) {
        count += Long.bitCount(words[first + lowest(rest)]);
      }
    }
    return count;
  }

  public void set(Slots other) {
    for (long left = other == this ? 0 : other.runs; left != 0; left &= left - 1) {
      copyRun(other, lowest(left), other.summaries[lowest(left)]);
    }
    runs = other.runs;
  }

  /** Copies some words of a run, and returns the run's bit if there are any. */
  public long copyRun(Slots other, int run, long summary) {
    if (Long.bitCount(summary) > WORDS / 4) {
      System.arraycopy(other.words, run << 6, words, run << 6, WORDS);
    } else {
      for (long rest = summary; rest != 0; rest &= rest - 1) {
        int word = (run << 6) + lowest(rest);
        words[word] = other.words[word];
      }
    }
    return summarise(run, summary);
  }

  public void setAnd(Slots a, Slots b) {
    long used = 0;
    for (long left = a.runs & b.runs; left != 0; left &= left - 1) {
      int run = lowest(left);
      used |= setAnd(run, a, b.words, run << 6, b.summaries[run]);
    }
    runs = used;
  }

  /**
   * Sets one run to the slots of {@code a} that are in 64 other words, and returns the run's bit if
   * there are any. The caller sets {@link #runs}.
   */
  public long setAnd(int run, Slots a, long[] others, int first, long othersSummary) {
    long summary = 0;
    for (long rest = a.summaries[run] & othersSummary; rest != 0; rest &= rest - 1) {
      int word = lowest(rest);
      long both = a.words[(run << 6) + word] & others[first + word];
      words[(run << 6) + word] = both;
      summary |= bit(both, word);
    }
    return summarise(run, summary);
  }

  public void or(Slots other) {
    for (long left = other.runs; left != 0; left &= left - 1) {
      int run = lowest(left);
      long own = summary(run);
      long theirs = other.summaries[run];
      if (own == 0) {
        copyRun(other, run, theirs);
        continue;
      }
      for (long rest = theirs; rest != 0; rest &= rest - 1) {
        int word = (run << 6) + lowest(rest);
        words[word] = (words[word] & -((own >>> word) & 1)) | other.words[word];
      }
      summaries[run] = own | theirs;
    }
    runs |= other.runs;
  }

  public void andNot(Slots other) {
    long used = runs & ~other.runs;
    for (long left = runs & other.runs; left != 0; left &= left - 1) {
      int run = lowest(left);
      long summary = summaries[run] & ~other.summaries[run];
      for (long rest = summaries[run] & other.summaries[run]; rest != 0; rest &= rest - 1) {
        int word = (run << 6) + lowest(rest);
        summary |= bit(words[word] &= ~other.words[word], word);
      }
      used |= summarise(run, summary);
    }
    runs = used;
  }

  public void remove(int slot) {
    int word = slot >>> 6;
    int run = word >>> 6;
    words[word] &= ~(1L << slot);
    long summary = summary(run) & (~(1L << word) | bit(words[word], word));
    runs = (runs & ~(1L << run)) | summarise(run, summary);
  }

  /**
   * Writes a run's slots in order, and returns where they end. It writes four at a time whether or
   * not the word has as many, because a loop that ends after one, two or three is mispredicted
   * nearly every time.
   */
  public int list(int run, int[] out, int from) {
    int end = from;
    for (long rest = summaries[run]; rest != 0; rest &= rest - 1) {
      int word = (run << 6) + lowest(rest);
      int first = word << 6;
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
