package io.evenkeel.index.kernel;

import com.carrotsearch.hppc.IntIntHashMap;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;

/** Collects slots in any order, for postings to read in ascending order. */
final class PostingsBuilder {
  /** Room for a table's slots, which is too much to allocate for each term. */
  private record Arena(long[] bits, byte[] frequencies, int[] slots, int[] waiting) {}

  private static final int LARGE = 255;
  private static final int WAITING = 512;
  private static final int SLOTS_KEPT = 32 << 10;
  private static final ThreadLocal<Arena> ARENA = new ThreadLocal<>();

  private final long[] bits;
  private final long[] summary;
  private final byte[] frequencies;
  private final IntIntHashMap largeFrequencies = new IntIntHashMap(0);
  private final Lengths lengths;
  private final int first;
  private final int[] waiting;
  private int[] slots;
  private int waitingEnd;
  private int count;
  private int highestFrequency;

  /**
   * For the slots from {@code first} up to {@code end}. A thread can use only its newest builder.
   */
  PostingsBuilder(int first, int end, Lengths lengths) {
    this.lengths = lengths;
    int endWord = Words.toHold(end);
    Arena arena = ARENA.get();
    if (arena == null || arena.bits().length < endWord) {
      int words = endWord + endWord / 4;
      int most = words * Long.SIZE;
      arena = new Arena(new long[words], new byte[most], new int[SLOTS_KEPT], new int[WAITING]);
      ARENA.set(arena);
    }
    bits = arena.bits();
    frequencies = arena.frequencies();
    slots = arena.slots();
    waiting = arena.waiting();
    this.first = first;
    summary = new long[Words.toHold(endWord)];
    Arrays.fill(bits, first >>> 6, endWord, 0);
  }

  /**
   * Adding a slot again does no harm. One before the first is ignored, as is {@link
   * SegmentSlots#NONE}. That is decided later, so that the caller's cache misses overlap.
   */
  void add(int slot, int frequency) {
    waiting[waitingEnd++] = slot;
    waiting[waitingEnd++] = frequency;
    if (waitingEnd == WAITING) {
      addWaiting();
    }
  }

  /** Adds a term's documents from the one that it is on, under their slots. */
  void add(PostingsEnum docs, int[] slotOfDoc) throws IOException {
    for (int doc = docs.docID(); doc < slotOfDoc.length; ) {
      int start = waitingEnd;
      int end = start;
      for (; doc < slotOfDoc.length && end < WAITING; doc = docs.nextDoc()) {
        waiting[end++] = doc;
        waiting[end++] = docs.freq();
      }
      // In a loop of their own, these cache misses overlap.
      for (int i = start; i < end; i += 2) {
        waiting[i] = slotOfDoc[waiting[i]];
      }
      waitingEnd = end;
      if (end == WAITING) {
        addWaiting();
      }
    }
  }

  private void addWaiting() {
    for (int i = 0; i < waitingEnd; i += 2) {
      int slot = waiting[i];
      int frequency = waiting[i + 1];
      if (slot >= first) {
        Words.set(bits, slot);
        Words.set(summary, slot >>> 6);
        frequencies[slot] = (byte) Math.min(frequency, LARGE);
        highestFrequency = Math.max(highestFrequency, frequency);
        if (frequency >= LARGE) {
          largeFrequencies.put(slot, frequency);
        }
      }
    }
    waitingEnd = 0;
  }

  /** The first {@link #count} entries are the slots, in ascending order. */
  int[] slots() {
    return slots;
  }

  int count() {
    return count;
  }

  int frequency(int slot) {
    int frequency = frequencies[slot] & 0xFF;
    return frequency == LARGE ? largeFrequencies.get(slot) : frequency;
  }

  int highestFrequency() {
    return highestFrequency;
  }

  Lengths lengths() {
    return lengths;
  }

  /** A length for an array that must hold that many entries, with room for a table's tail. */
  static int withRoom(int entries) {
    return entries + entries / 24 + 2;
  }

  /** Postings of just these slots, in the form that takes less memory. */
  Postings smallest(Table table) {
    sort();
    return isCommon(count, table.words()) ? dense(table) : sparse(table.words());
  }

  /** Whether a bitmap of that many words takes less memory than a list. */
  static boolean isCommon(int count, int words) {
    return count > 12 * words;
  }

  SparsePostings sparse(int words) {
    sort();
    var peaks = Peaks.none(words, count / 2, lengths.ownAverage());
    return SparsePostings.empty(words, peaks).plus(this);
  }

  Postings dense(Table table) {
    int words = table.words();
    return appendTo(DensePostings.empty(words, Peaks.none(words, words, lengths.ownAverage())));
  }

  Postings appendTo(Postings earlier) {
    sort();
    return count == 0 ? earlier : earlier.plus(this);
  }

  /** Few terms need more than the arena has, and every thread would keep it. */
  private void makeRoom() {
    int needed = Words.OVERRUN;
    for (int run = 0; run < summary.length; run++) {
      for (long rest = summary[run]; rest != 0; rest &= rest - 1) {
        needed += Long.bitCount(bits[Words.lowest(run, rest)]);
      }
    }
    slots = needed <= slots.length ? slots : new int[needed];
  }

  private void sort() {
    if (count > 0) {
      return;
    }
    addWaiting();
    makeRoom();
    int size = 0;
    for (int run = 0; run < summary.length; run++) {
      for (long rest = summary[run]; rest != 0; rest &= rest - 1) {
        int word = Words.lowest(run, rest);
        size = Words.append(word, bits[word], slots, size);
      }
    }
    count = size;
  }
}
