package io.evenkeel.index.kernel;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Common postings: a bitmap, and a byte of frequency for each slot in it. A longer version shares
 * the arrays, and writes only what this one's editions do not read.
 *
 * @param firstFrequency for each word, the index of its first slot's frequency
 */
record DensePostings(
    long[] bits,
    int[] firstFrequency,
    byte[] frequencies,
    int count,
    LargeFrequencies large,
    Peaks peaks)
    implements Postings {
  private static final LargeFrequencies NO_LARGE = LargeFrequencies.none(255);

  static DensePostings empty(int words, Peaks peaks) {
    return new DensePostings(new long[words], new int[words], new byte[1], 0, NO_LARGE, peaks);
  }

  @Override
  public Postings plus(PostingsBuilder added) {
    int total = count + added.count();
    byte[] grown =
        total <= frequencies.length
            ? frequencies
            : Arrays.copyOf(frequencies, PostingsBuilder.withRoom(total));
    int[] slots = added.slots();
    for (int i = 0; i < added.count(); i++) {
      int slot = slots[i];
      long word = bits[slot >>> 6];
      firstFrequency[slot >>> 6] = count + i - Long.bitCount(word);
      bits[slot >>> 6] = word | 1L << slot;
      grown[count + i] = (byte) Math.min(added.frequency(slot), large.least());
    }
    return new DensePostings(
        bits, firstFrequency, grown, total, large.plus(added), peaks.plus(added));
  }

  @Override
  public void renumber(IntUnaryOperator newSlots, PostingsBuilder builder) {
    int index = 0;
    for (int word = 0; index < count; word++) {
      for (long rest = bits[word]; rest != 0 && index < count; rest &= rest - 1) {
        int slot = Words.lowest(word, rest);
        builder.add(newSlots.applyAsInt(slot), large.of(slot, frequencies[index++] & 0xFF));
      }
    }
  }

  @Override
  public long bytes() {
    return 12L * bits.length + frequencies.length + large.bytes() + peaks.bytes();
  }

  /** 0 if the slot lacks the term. It does not branch on that, which no processor can predict. */
  private int stored(int slot) {
    long word = bits[slot >>> 6];
    int present = -(int) (word >>> slot & 1);
    int index = firstFrequency[slot >>> 6] + Long.bitCount(word & ((1L << slot) - 1));
    return frequencies[index & present] & 0xFF & present;
  }

  @Override
  public Clause clause(TermWeight weight, Scratch scratch) {
    return new PostingsClause(peaks, weight) {
      @Override
      long[] find(Window window) {
        return window.gather(bits, scratch);
      }

      @Override
      void frequencies(Batch batch, long[] found, float[] out) {
        for (int i = 0; i < batch.size; i++) {
          out[i] = (float) stored(batch.slots[i]);
        }
        large.correct(batch, out);
      }
    };
  }
}
