package io.evenkeel.index.kernel;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Rare postings, at two bytes each: 12 bits for the slot within its run of 64 words, and 4 for the
 * frequency. A longer version shares the entries, and writes only past this one's end.
 *
 * @param starts for each run its first entry, and then the number of entries
 */
record SparsePostings(char[] entries, int[] starts, int count, LargeFrequencies large, Peaks peaks)
    implements Postings {
  private static final int FREQUENCY_MASK = 15;
  private static final int WORD_SHIFT = 10;
  private static final LargeFrequencies NO_LARGE = LargeFrequencies.none(FREQUENCY_MASK);

  /** With fewer entries in a run, reading them all is quicker than finding the wanted ones. */
  private static final int WORTH_SEARCHING = 24;

  /** The same postings in a form that a codec can write. */
  record Packed(byte[] entries, int[] runLengths, LargeFrequencies large, Peaks peaks) {
    SparsePostings unpack() {
      int[] starts = new int[runLengths.length + 1];
      for (int run = 0; run < runLengths.length; run++) {
        starts[run + 1] = starts[run] + runLengths[run];
      }
      int count = entries.length / Character.BYTES;
      char[] chars = new char[PostingsBuilder.withRoom(count)];
      asChars(entries).get(chars, 0, count);
      return new SparsePostings(chars, starts, count, large.bytes() == 0 ? NO_LARGE : large, peaks);
    }
  }

  Packed pack() {
    byte[] bytes = new byte[Character.BYTES * count];
    asChars(bytes).put(entries, 0, count);
    int[] runLengths = new int[starts.length - 1];
    for (int run = 0; run < runLengths.length; run++) {
      runLengths[run] = starts[run + 1] - starts[run];
    }
    return new Packed(bytes, runLengths, large, peaks);
  }

  private static CharBuffer asChars(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asCharBuffer();
  }

  static SparsePostings empty(int words, Peaks peaks) {
    return new SparsePostings(new char[1], new int[Words.toHold(words) + 1], 0, NO_LARGE, peaks);
  }

  @Override
  public SparsePostings plus(PostingsBuilder added) {
    int total = count + added.count();
    char[] grown =
        total <= entries.length ? entries : Arrays.copyOf(entries, PostingsBuilder.withRoom(total));
    int[] ends = starts.clone();
    int[] slots = added.slots();
    for (int i = 0; i < added.count(); i++) {
      int slot = slots[i];
      grown[count + i] = (char) (slot << 4 | Math.min(added.frequency(slot), FREQUENCY_MASK));
      ends[(slot >>> 12) + 1] = count + i + 1;
    }
    for (int run = 1; run < ends.length; run++) {
      ends[run] = Math.max(ends[run], ends[run - 1]);
    }
    return new SparsePostings(grown, ends, total, large.plus(added), peaks.plus(added));
  }

  @Override
  public void renumber(IntUnaryOperator newSlots, PostingsBuilder builder) {
    for (int run = 0; run < starts.length - 1; run++) {
      for (int entry = starts[run]; entry < starts[run + 1]; entry++) {
        int slot = run << 12 | entries[entry] >>> 4;
        builder.add(newSlots.applyAsInt(slot), large.of(slot, entries[entry] & FREQUENCY_MASK));
      }
    }
  }

  @Override
  public long bytes() {
    return 2L * entries.length + 4L * starts.length + large.bytes() + peaks.bytes();
  }

  /** The first of some entries of one run, of which there is one at least, from that word on. */
  private int firstFrom(int word, int from, int to) {
    int key = word << WORD_SHIFT;
    int base = from;
    for (int length = to - from; length > 1; length -= length >>> 1) {
      base += (length >>> 1) & (entries[base + (length >>> 1)] - key) >> 31;
    }
    return base + ((entries[base] - key) >>> 31);
  }

  /** Sets the bits of some of one run's entries, in arrays where the run starts at {@code at}. */
  private void spread(int from, int to, long[] bits, int[] lastEntry, int at) {
    for (int entry = from; entry < to; entry++) {
      int value = entries[entry];
      int index = at + (value >>> WORD_SHIFT);
      bits[index] |= 1L << (value >>> 4);
      lastEntry[index] = entry;
    }
  }

  @Override
  public Clause clause(TermWeight weight, Scratch scratch) {
    return new Unpacked(weight, scratch);
  }

  /** Spreads the postings over a window, after which they are read much like dense ones. */
  private final class Unpacked extends PostingsClause {
    private final Scratch scratch;
    private int[] lastEntry = {};

    Unpacked(TermWeight weight, Scratch scratch) {
      super(peaks, weight);
      this.scratch = scratch;
    }

    @Override
    public Window narrow(Window window) {
      if (count > window.size() / 2) {
        return window;
      }
      long[] summary = scratch.longs(window.summarySize());
      for (int run = 0; run < window.summarySize(); run++) {
        long words = 0;
        for (int entry = starts[run]; entry < starts[run + 1]; entry++) {
          words |= 1L << (entries[entry] >>> WORD_SHIFT);
        }
        summary[run] = words & window.summary()[run];
      }
      return Window.of(summary, window.summarySize(), scratch.ints(window.size()));
    }

    @Override
    long[] find(Window window) {
      // Each run is spread whole, and its wanted words are then moved together.
      long[] bits = scratch.longs(window.size() + Long.SIZE);
      lastEntry = scratch.ints(window.size() + Long.SIZE);
      int at = 0;
      for (int run = 0; run < window.summarySize(); run++) {
        long wanted = window.summary()[run];
        if (wanted != 0) {
          findInRun(run, wanted, bits, at);
          at += Long.bitCount(wanted);
        }
      }
      return bits;
    }

    private void findInRun(int run, long wanted, long[] bits, int at) {
      int firstWord = Long.numberOfTrailingZeros(wanted);
      int endWord = Long.SIZE - Long.numberOfLeadingZeros(wanted);
      int from = starts[run];
      int to = starts[run + 1];
      if (to - from > WORTH_SEARCHING && endWord - firstWord < 48) {
        from = firstFrom(firstWord, from, to);
        to = firstFrom(endWord, starts[run], to);
      }
      if (to - from > WORTH_SEARCHING * Long.bitCount(wanted)) {
        findEach(wanted, from, to, bits, at);
        return;
      }
      Arrays.fill(bits, at + firstWord, at + endWord, 0);
      spread(from, to, bits, lastEntry, at);
      int next = at;
      for (long rest = wanted == -1 ? 0 : wanted; rest != 0; rest &= rest - 1) {
        int word = at + Long.numberOfTrailingZeros(rest);
        bits[next] = bits[word];
        lastEntry[next++] = lastEntry[word];
      }
    }

    /** The same for a few words among many entries. */
    private void findEach(long wanted, int from, int to, long[] bits, int at) {
      int next = at;
      for (long rest = wanted; rest != 0; rest &= rest - 1) {
        int word = Long.numberOfTrailingZeros(rest);
        int entry = firstFrom(word, from, to);
        long found = 0;
        for (; entry < to && entries[entry] >>> WORD_SHIFT == word; entry++) {
          found |= 1L << (entries[entry] >>> 4);
        }
        bits[next] = found;
        lastEntry[next++] = entry - 1;
      }
    }

    @Override
    void frequencies(Batch batch, long[] found, float[] out) {
      for (int i = 0; i < batch.size; i++) {
        int position = batch.positions[i];
        long fromHere = found[position >>> 6] >>> position;
        int present = -(int) (fromHere & 1);
        int entry = (lastEntry[position >>> 6] + 1 - Long.bitCount(fromHere)) & present;
        out[i] = (float) (entries[entry] & FREQUENCY_MASK & present);
      }
      large.correct(batch, out);
    }
  }
}
