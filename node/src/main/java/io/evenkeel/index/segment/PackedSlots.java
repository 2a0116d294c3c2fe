package io.evenkeel.index.segment;

import java.util.Arrays;

/** A set of slots in little room, to be kept. It never changes. */
public final class PackedSlots {
  /** A run with more words in use is kept whole, since copying it is quicker than spreading it. */
  private static final int MOST_SPREAD = 40;

  private final long runs;

  /** For each run in use, its summary and then its words. */
  private final long[] packed;

  private final int count;

  public PackedSlots(Slots set) {
    runs = set.runs;
    count = set.count();
    int length = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      length += 1 + Long.bitCount(keptWords(set.summaries[Slots.lowest(left)]));
    }
    packed = new long[length];
    int at = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      packed[at++] = set.summaries[run];
      for (long words = keptWords(set.summaries[run]); words != 0; words &= words - 1) {
        packed[at++] = set.words[(run << 6) + Slots.lowest(words)];
      }
    }
  }

  private static long keptWords(long summary) {
    return Long.bitCount(summary) > MOST_SPREAD ? -1 : summary;
  }

  public int count() {
    return count;
  }

  public int bytes() {
    return Long.BYTES * packed.length;
  }

  public void copyTo(Slots out) {
    long[] words = out.words;
    int at = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      long summary = packed[at++];
      out.summaries[run] = summary;
      if (keptWords(summary) == -1) {
        System.arraycopy(packed, at, words, run << 6, Slots.WORDS);
        at += Slots.WORDS;
      } else {
        Arrays.fill(words, run << 6, (run + 1) << 6, 0);
        for (; summary != 0; summary &= summary - 1) {
          words[(run << 6) + Slots.lowest(summary)] = packed[at++];
        }
      }
    }
    out.runs = runs;
  }
}
