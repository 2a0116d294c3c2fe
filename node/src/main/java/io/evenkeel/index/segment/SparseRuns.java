package io.evenkeel.index.segment;

/**
 * The passes of {@link SlotVectors}, word by word, for runs that use few of their words. They read
 * only those words, in loops so short that the cache misses of many runs overlap.
 */
final class SparseRuns {
  /** A run with more words in use is quicker passed over whole. */
  private static final int MOST_WORDS = 10;

  private SparseRuns() {}

  /** Those of some runs of a set that are sparse. */
  static long of(Slots set, long runs) {
    long sparse = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int words = Long.bitCount(set.summaries[Slots.lowest(left)]);
      sparse |= Long.lowestOneBit(left) & ((words - MOST_WORDS - 1) >> 31);
    }
    return sparse;
  }

  static int count(Slots set, long runs) {
    long[] words = set.words;
    int count = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      for (long used = set.summaries[run]; used != 0; used &= used - 1) {
        count += Long.bitCount(words[(run << 6) + Slots.lowest(used)]);
      }
    }
    return count;
  }

  /** The words of {@code out} that {@code in} does not use must be 0 already. */
  static long and(Slots in, long[] other, long flip, long runs, Slots out) {
    long[] from = in.words;
    long[] words = out.words;
    long found = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      long summary = 0;
      for (long used = in.summaries[run]; used != 0; used &= used - 1) {
        int word = (run << 6) + Slots.lowest(used);
        long both = from[word] & (other[word] ^ flip);
        words[word] = both;
        summary |= Slots.bit(both, word);
      }
      out.summaries[run] = summary;
      found |= Slots.bit(summary, run);
    }
    return found;
  }

  /** The same with a bitmap at an address. */
  static long andMapped(Slots in, long bitmap, long flip, long runs, Slots out) {
    long[] from = in.words;
    long[] words = out.words;
    long found = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      long summary = 0;
      for (long used = in.summaries[run]; used != 0; used &= used - 1) {
        int word = (run << 6) + Slots.lowest(used);
        long both = from[word] & (Memory.i64(bitmap + 8L * word) ^ flip);
        words[word] = both;
        summary |= Slots.bit(both, word);
      }
      out.summaries[run] = summary;
      found |= Slots.bit(summary, run);
    }
    return found;
  }
}
