package io.evenkeel.index.kernel;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.ArrayUtil;

/**
 * Rare postings, at two bytes each: 12 bits for the slot within its run of 64 words, and 4 for the
 * frequency. A longer version shares the array, and writes only past this one's end.
 *
 * @param starts for each run its first entry, and then the number of entries
 * @param largeFrequencies by slot, those that four bits cannot hold
 */
record SparsePostings(char[] entries, int[] starts, Map<Integer, Integer> largeFrequencies)
    implements Postings {
  private static final int LARGE = 15;
  private static final int RUN_BITS = 12;

  static SparsePostings empty(int words) {
    return new SparsePostings(new char[1], new int[Words.toHold(words) + 1], Map.of());
  }

  int count() {
    return starts[starts.length - 1];
  }

  @Override
  public Postings plus(PostingsBuilder builder) {
    int count = count();
    char[] grown = ArrayUtil.grow(entries, count + builder.count());
    int[] newStarts = starts.clone();
    Map<Integer, Integer> large = new HashMap<>(largeFrequencies);
    for (int word = builder.firstWord(); word < builder.endWord(); word++) {
      for (long rest = builder.word(word); rest != 0; rest &= rest - 1) {
        int slot = Words.lowest(word, rest);
        int frequency = builder.frequency(slot);
        if (frequency >= LARGE) {
          large.put(slot, frequency);
        }
        grown[count++] = (char) (slot << 4 | Math.min(frequency, LARGE));
      }
      newStarts[(word >>> 6) + 1] = count;
    }
    Arrays.fill(newStarts, Words.toHold(builder.endWord()), newStarts.length, count);
    return new SparsePostings(grown, newStarts, large.isEmpty() ? Map.of() : large);
  }

  @Override
  public void renumber(IntUnaryOperator newSlots, PostingsBuilder builder) {
    for (int run = 0; run < starts.length - 1; run++) {
      for (int entry = starts[run]; entry < starts[run + 1]; entry++) {
        int slot = slot(run, entry);
        int newSlot = newSlots.applyAsInt(slot);
        if (newSlot != SegmentSlots.NONE) {
          builder.add(newSlot, frequency(entries[entry] & LARGE, slot));
        }
      }
    }
  }

  @Override
  public long bytes() {
    return 2L * entries.length + 4L * starts.length + 64L * largeFrequencies.size();
  }

  private int slot(int run, int entry) {
    return run << RUN_BITS | entries[entry] >>> 4;
  }

  private int frequency(int stored, int slot) {
    return stored == LARGE ? largeFrequencies.getOrDefault(slot, LARGE) : stored;
  }

  @Override
  public Clause clause(TermWeight weight, Scratch scratch) {
    return new Unpacked(this, weight, scratch);
  }

  /** Spreads the postings over a window, after which they are read much like dense ones. */
  private static final class Unpacked implements Clause {
    private final SparsePostings postings;
    private final TermWeight weight;
    private final Scratch scratch;
    private long[] bits = {};
    private int[] lastEntry = {};

    Unpacked(SparsePostings postings, TermWeight weight, Scratch scratch) {
      this.postings = postings;
      this.weight = weight;
      this.scratch = scratch;
    }

    @Override
    public Window narrow(Window window) {
      if (postings.count() > window.size() / 4) {
        return window;
      }
      long[] summary = scratch.longs(window.summarySize());
      for (int run = 0; run < window.summarySize(); run++) {
        long words = 0;
        for (int entry = postings.starts[run]; entry < postings.starts[run + 1]; entry++) {
          words |= 1L << (postings.entries[entry] >>> 10);
        }
        summary[run] = words & window.summary()[run];
      }
      return Window.of(summary, window.summarySize(), scratch.ints(window.size()));
    }

    @Override
    public long[] match(Window window, long[] candidates) {
      bits = scratch.longs(window.size());
      lastEntry = scratch.ints(window.size());
      Arrays.fill(bits, 0, window.size(), 0);
      int first = 0;
      for (int run = 0; run < window.summarySize(); run++) {
        long wanted = window.summary()[run];
        int end = wanted == 0 ? 0 : postings.starts[run + 1];
        for (int entry = postings.starts[run]; entry < end; entry++) {
          int inRun = postings.entries[entry] >>> 4;
          if ((wanted >>> (inRun >>> 6) & 1) != 0) {
            int index = first + Long.bitCount(wanted & ((1L << (inRun >>> 6)) - 1));
            bits[index] |= 1L << inRun;
            lastEntry[index] = entry;
          }
        }
        first += Long.bitCount(wanted);
      }
      return bits;
    }

    private float product(int position, int slot) {
      long fromHere = bits[position >>> 6] >>> position;
      int present = -(int) (fromHere & 1);
      int entry = (lastEntry[position >>> 6] + 1 - Long.bitCount(fromHere)) & present;
      int frequency = postings.frequency(postings.entries[entry] & LARGE & present, slot);
      return frequency * weight.lengthFactor(slot);
    }

    @Override
    public void score(Batch batch, float needed, float[] out) {
      for (int i = 0; i < batch.size; i++) {
        out[i] = product(batch.positions[i], batch.slots[i]);
      }
      weight.saturate(out, batch.size);
    }

    /** Any closer bound would cost as much as the scores. */
    @Override
    public void bound(Matches matches, float[] out) {
      Arrays.fill(out, 0, matches.window().size(), weight.weight());
      Clause.boundOnly(bits, matches, out);
    }

    @Override
    public long contenders(int index, float needed) {
      return bits[index];
    }
  }
}
