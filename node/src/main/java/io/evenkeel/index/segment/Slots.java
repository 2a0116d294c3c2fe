package io.evenkeel.index.segment;

import java.util.Arrays;

/**
 * A set of one segment's slots, in three levels. A bit of {@link #runs} says that the run has a
 * slot, and a bit of the run's summary says that the word has one. The summaries and words of all
 * other runs hold rubbish, so a set is emptied at a stroke, and an operation takes time only for
 * the runs that are in use.
 *
 * <p>A run is worked on whole, by {@link SlotVectors}. The loops here and over sets elsewhere have
 * no branch that depends on what they read. So the processor runs ahead, and waits for many cache
 * misses at once.
 */
public final class Slots {
  public static final int WORDS = 64;
  public static final int RUN_SHIFT = 12;
  public static final int RUN = 1 << RUN_SHIFT;

  /** How many entries past its result {@link #list} may overwrite. */
  public static final int LIST_SPARE = 16;

  /** With so many slots, a word is quicker listed a byte at a time. */
  private static final int CROWD = 4;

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

  /** Whether it is spread over more runs than most radii leave, and than a delta has. */
  public boolean isWide() {
    return Long.bitCount(runs) > 4;
  }

  public void clear() {
    runs = 0;
  }

  /** A run's summary, which is 0 if the run is not in use. */
  public long summary(int run) {
    return summaries[run] & -((runs >>> run) & 1);
  }

  /** Sets a run's summary, and returns the run's bit if it is in use. */
  private long summarise(int run, long summary) {
    summaries[run] = summary;
    return bit(summary, run);
  }

  /** The same after the run's words have been changed directly. */
  public long summarise(int run) {
    return summarise(run, SlotVectors.summary(words, run << 6));
  }

  /** 1 if the set has the slot, and otherwise 0. */
  public int has(int slot) {
    return (int) ((runs >>> (slot >>> RUN_SHIFT)) & (words[slot >>> 6] >>> slot) & 1);
  }

  /** Its first slot from that one on, or -1. */
  public int next(int from) {
    int run = from >>> RUN_SHIFT;
    if (run >= summaries.length) {
      return -1;
    }
    long slots = words[from >>> 6] & (-1L << from) & -((runs >>> run) & 1);
    if (slots != 0) {
      return (from & -Long.SIZE) + lowest(slots);
    }
    long later = summary(run) & (-2L << (from >>> 6));
    if (later == 0) {
      long laterRuns = runs & (-2L << run);
      if (laterRuns == 0) {
        return -1;
      }
      run = lowest(laterRuns);
      later = summaries[run];
    }
    int word = (run << 6) + lowest(later);
    return (word << 6) + lowest(words[word]);
  }

  /** Adds some slots of a word. */
  public void add(int word, long slots) {
    int run = word >>> 6;
    long summary = summary(run);
    if (summary == 0) {
      Arrays.fill(words, run << 6, (run + 1) << 6, 0);
    }
    words[word] |= slots;
    runs |= summarise(run, summary | bit(slots, word));
  }

  public int count() {
    return runs == 0 ? 0 : SlotVectors.count(words, runs);
  }

  /** Whether a run that is in use has fewer slots than that. */
  public boolean hasFewer(int run, int limit) {
    return Long.bitCount(summaries[run]) < limit && SlotVectors.count(words, 1L << run) < limit;
  }

  /** Sets it to the first so many slots, of which there is at least one. */
  public void setBelow(int slots) {
    int used = runsOf(slots);
    int last = (slots - 1) >>> 6;
    Arrays.fill(words, 0, last, -1);
    Arrays.fill(words, last, used * WORDS, 0);
    words[last] = -1L >>> -slots;
    Arrays.fill(summaries, -1);
    runs = 2 * summarise(used - 1) - 1;
  }

  public void set(Slots other) {
    copyRuns(other, other.runs);
    runs = other.runs;
  }

  private void copyRuns(Slots other, long wanted) {
    if (wanted != 0 && other != this) {
      SlotVectors.or(other, other, wanted, this);
    }
  }

  /**
   * Sets one run to some words of another set's, and returns the run's bit if there are any. The
   * caller sets {@link #runs}.
   */
  public long copyRun(Slots other, int run, long wanted) {
    SlotVectors.copy(other.words, run << 6, wanted, words);
    return summarise(run, other.summaries[run] & wanted);
  }

  public void setAnd(Slots a, Slots b) {
    setAnd(a, b.words, b.runs);
  }

  /** Sets it to the slots of {@code a} that are in some runs of a bitmap. */
  public void setAnd(Slots a, long[] bitmap, long itsRuns) {
    runs = SlotVectors.and(a.words, bitmap, 0, a.runs & itsRuns, this);
  }

  /**
   * Sets it to the slots of {@code a} that are in the bitmap at an address, or with a {@code flip}
   * of -1, to those that are not.
   */
  public void setAnd(Slots a, long bitmap, long flip) {
    runs = SlotVectors.andMapped(a, bitmap, flip, this);
  }

  /** Sets it to the slots of {@code a} that are in the bitmaps at both addresses. */
  public void setAndBoth(Slots a, long first, long second) {
    runs = SlotVectors.andBoth(a, first, second, this);
  }

  public void or(Slots other) {
    setOr(this, other);
  }

  public void setOr(Slots a, Slots b) {
    copyRuns(a, a.runs & ~b.runs);
    copyRuns(b, b.runs & ~a.runs);
    SlotVectors.or(a, b, a.runs & b.runs, this);
    runs = a.runs | b.runs;
  }

  public void andNot(Slots other) {
    setAndNot(this, other);
  }

  public void setAndNot(Slots a, Slots b) {
    long apart = a.runs & ~b.runs;
    copyRuns(a, apart);
    runs = apart | SlotVectors.and(a.words, b.words, -1, a.runs & b.runs, this);
  }

  /** Removes some slots, moves those that it had to the front of their array, and counts them. */
  public int takeOut(int[] slots, int count) {
    int had = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      slots[had] = slot;
      had += has(slot);
      remove(slot);
    }
    return had;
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
    return list(run, -1, out, from);
  }

  /** The same for only the words that have a bit in {@code wanted}. */
  public int list(int run, long wanted, int[] out, int from) {
    if (SlotVectors.COMPRESSES) {
      return SlotVectors.list(words, run << 6, summaries[run] & wanted, out, from);
    } else if (SlotVectors.LISTS_BYTES && seemsCrowded(run)) {
      return SlotVectors.listByBytes(words, run << 6, summaries[run] & wanted, out, from);
    }
    int end = from;
    for (long rest = summaries[run] & wanted; rest != 0; rest &= rest - 1) {
      int word = (run << 6) + lowest(rest);
      int first = word << 6;
      long slots = words[word];
      int at = end;
      end += Long.bitCount(slots);
      do {
        slots = listFour(first, slots, out, at);
        at += 4;
      } while (slots != 0);
    }
    return end;
  }

  /** Whether a run's words have several slots each, going by a few of them. */
  private boolean seemsCrowded(int run) {
    int slots = 0;
    for (int word = 0; word < WORDS; word += WORDS / 4) {
      slots += Long.bitCount(words[(run << 6) + word]);
    }
    return slots >= 4 * CROWD;
  }

  /** Writes a word's first four slots, or rubbish for those that it lacks, and returns the rest. */
  static long listFour(int first, long slots, int[] out, int at) {
    long rest = slots;
    for (int i = 0; i < 4; i++, rest &= rest - 1) {
      out[at + i] = first + Long.numberOfTrailingZeros(rest);
    }
    return rest;
  }

  /** Adds the bitmap at an address to another, at least in the words that this set uses. */
  public void addTo(long[] union, long bitmap) {
    SlotVectors.orMapped(this, bitmap, union);
  }
}
