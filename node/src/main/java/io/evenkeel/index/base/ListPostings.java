package io.evenkeel.index.base;

import io.evenkeel.index.segment.BoundVectors;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Slots;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * An {@link KeyEntry} in the form of a list. Matching spreads one run of it at a time into words.
 */
final class ListPostings extends BasePostings {
  /** A slot is searched for if its run has this many postings for each slot that is asked about. */
  private static final int POSTINGS_WORTH_SEARCHING = 14;

  /** The same for its detail. */
  private static final int DETAILS_WORTH_SEARCHING = 3;

  /** With fewer postings in the mean run, the ends of runs cost more than the postings. */
  private static final int FEW_IN_RUN = 12;

  private final long starts;
  private final long postings;
  private final long runs;

  ListPostings(BaseTerms field, long entry, Buffer buffer) {
    super(field, entry, buffer);
    starts = KeyEntry.body(entry);
    postings = starts + 2L * Memory.u8(entry + KeyEntry.STARTS);
    runs = runs();
  }

  /** The address of a run's start, for a run that it has. The run's end follows. */
  private long startOf(int run) {
    return starts + 2L * Long.bitCount(runs & ~(-1L << run));
  }

  /** In a delta it may be growing, and then the postings before it are read after it. */
  private int endOf(int run) {
    int end = Memory.u16(startOf(run) + 2);
    VarHandle.loadLoadFence();
    return end;
  }

  private long posting(int index) {
    return postings + (long) KeyEntry.POSTING_BYTES * index;
  }

  private int slotInRun(int index) {
    return Memory.u16(posting(index)) & (Slots.RUN - 1);
  }

  private int detail(int index) {
    return Memory.u16(posting(index)) >>> Slots.RUN_SHIFT | Memory.u8(posting(index) + 2) << 4;
  }

  @Override
  public void match(Slots in, Slots out) {
    long shared = in.runs & runs;
    long[] bitmap = buffer.emptyBitmap(shared);
    addTo(bitmap, in);
    out.setAnd(in, bitmap, shared);
  }

  @Override
  public void addTo(long[] bitmap, Slots in) {
    if (in.isWide() && count() < FEW_IN_RUN * Long.bitCount(in.runs & runs)) {
      spreadAll(bitmap);
      return;
    }

    for (long left = in.runs & runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      int first = Memory.u16(startOf(run));
      int length = endOf(run) - first;
      if (in.hasFewer(run, length / POSTINGS_WORTH_SEARCHING)) {
        probe(in, run, first, length, bitmap);
      } else {
        spread(first, length, bitmap, run << 6);
      }
    }
  }

  @Override
  void spread(int run, long[] words) {
    Arrays.fill(words, 0);
    int first = Memory.u16(startOf(run));
    spread(first, endOf(run) - first, words, 0);
  }

  private void spread(int first, int length, long[] words, int firstWord) {
    // With != the compiler leaves so short a loop as it is, and does not split it in three. It goes
    // from both ends, since neighbours share a word, and each would wait for the one before.
    long back = posting(first + length - 1);
    for (long at = posting(first), end = posting(first + Math.max(0, length + 1) / 2);
        at != end;
        at += KeyEntry.POSTING_BYTES, back -= KeyEntry.POSTING_BYTES) {
      set(words, firstWord, Memory.u16(at));
      set(words, firstWord, Memory.u16(back));
    }
  }

  /** Spreads every run in one loop, with no branch between them. */
  private void spreadAll(long[] bitmap) {
    int[] firstWords = buffer.slots;
    int count = endOf(Long.SIZE - 1 - Long.numberOfLeadingZeros(runs));
    Arrays.fill(firstWords, 0, count, 0);
    for (long left = runs, start = starts; left != 0; left &= left - 1, start += 2) {
      firstWords[Memory.u16(start)] = Slots.lowest(left) << 6;
    }
    for (int i = 0, firstWord = 0; i < count; i++) {
      firstWord = Math.max(firstWord, firstWords[i]);
      set(bitmap, firstWord, Memory.u16(posting(i)));
    }
  }

  /** The number of words is a power of two, so the mask only spares a check of bounds. */
  private static void set(long[] words, int firstWord, int slot) {
    words[(firstWord + Slots.wordOf(slot)) & (words.length - 1)] |= 1L << slot;
  }

  /** Spreads only the posting that is nearest to each of a set's slots in a run. */
  private void probe(Slots in, int run, int first, int length, long[] bitmap) {
    int[] slots = buffer.slots;
    for (int i = 0, count = in.list(run, slots, 0); i < count; i++) {
      int nearest = slotInRun(indexOf(slots[i] & (Slots.RUN - 1), first, length));
      bitmap[(run << 6) + Slots.wordOf(nearest)] |= 1L << nearest;
    }
  }

  @Override
  public int peaksCost(long wanted) {
    return 1 + count() * Long.bitCount(wanted & runs) / Math.max(1, Long.bitCount(runs));
  }

  @Override
  public void addPeaks(Slots set, int weight, int[] bounds) {
    byte[] byDetail = DetailPeaks.of(field.averageLength());
    int[] peaks = buffer.peaks;
    long[] words = set.words;
    long shared = set.runs & runs;
    BoundVectors.zero(peaks, shared);
    for (long left = shared; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      for (int i = Memory.u16(startOf(run)), end = endOf(run); i < end; i++) {
        int slot = slotInRun(i);
        int word = (run << 6) + Slots.wordOf(slot);
        peaks[word] =
            Math.max(peaks[word], byDetail[detail(i)] & 0xFF & -((int) (words[word] >>> slot) & 1));
      }
    }
    BoundVectors.add(peaks, weight, shared, bounds);
  }

  @Override
  void details(int[] slots, int count, int[] out) {
    for (int from = 0, to; from < count; from = to) {
      int run = slots[from] >>> Slots.RUN_SHIFT;
      for (to = from + 1; to < count && slots[to] >>> Slots.RUN_SHIFT == run; ) {
        to++;
      }
      if ((runs >>> run & 1) == 0) {
        Arrays.fill(out, from, to, ABSENT);
        continue;
      }
      int first = Memory.u16(startOf(run));
      int length = endOf(run) - first;
      if (length > DETAILS_WORTH_SEARCHING * (to - from)) {
        for (int i = from; i < to; i++) {
          int index = indexOf(slots[i] & (Slots.RUN - 1), first, length);
          int lacks = -(slotInRun(index) ^ (slots[i] & (Slots.RUN - 1))) >> 31;
          out[i] = (detail(index) & ~lacks) | (ABSENT & lacks);
        }
      } else {
        char[] bySlot = buffer.bySlot;
        for (int i = from; i < to; i++) {
          bySlot[slots[i] & (Slots.RUN - 1)] = ABSENT;
        }
        for (int index = first; index < first + length; index++) {
          bySlot[slotInRun(index)] = (char) detail(index);
        }
        for (int i = from; i < to; i++) {
          out[i] = bySlot[slots[i] & (Slots.RUN - 1)];
        }
      }
    }
  }

  private int indexOf(int slot, int first, int length) {
    int index = first;
    for (int left = length; left > 1; ) {
      int half = left >>> 1;
      index += half & ((slotInRun(index + half) - slot - 1) >> 31);
      left -= half;
    }
    return index;
  }
}
