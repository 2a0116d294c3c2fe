package io.evenkeel.index.kernel;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.ArrayUtil;

/**
 * Common postings: a bitmap, a byte of frequency for each slot in it, and for each word its
 * <em>peak</em>, the most that frequency times length factor comes to.
 */
final class DensePostings implements Postings {
  private static final int LARGE = 255;

  private final long[] bits;
  private final int[] firstFrequency;
  private final float[] peaks;
  private final Map<Integer, Integer> largeFrequencies = new ConcurrentHashMap<>();
  private final float peakAverageLength;
  private volatile byte[] frequencies = new byte[1];
  private int count;

  /** Empty postings, whose peaks will be for that average length. */
  DensePostings(int words, float peakAverageLength) {
    this.bits = new long[words];
    this.firstFrequency = new int[words];
    this.peaks = new float[words];
    this.peakAverageLength = peakAverageLength;
  }

  @Override
  public Postings plus(PostingsBuilder builder) {
    byte[] grown = ArrayUtil.grow(frequencies, count + builder.count() + 1);
    TermWeight lengths = TermWeight.of(1, peakAverageLength, builder.lengths());
    for (int word = builder.firstWord(); word < builder.endWord(); word++) {
      if (bits[word] == 0) {
        firstFrequency[word] = count;
      }
      float peak = peaks[word];
      for (long rest = builder.word(word); rest != 0; rest &= rest - 1) {
        int slot = Words.lowest(word, rest);
        int frequency = builder.frequency(slot);
        if (frequency >= LARGE) {
          largeFrequencies.put(slot, frequency);
        }
        grown[count++] = (byte) Math.min(frequency, LARGE);
        peak = Math.max(peak, frequency * lengths.lengthFactor(slot));
      }
      peaks[word] = peak;
      bits[word] |= builder.word(word);
    }
    frequencies = grown;
    return this;
  }

  @Override
  public void renumber(IntUnaryOperator newSlots, PostingsBuilder builder) {
    byte[] stored = frequencies;
    for (int word = 0; word < bits.length; word++) {
      for (long rest = bits[word]; rest != 0; rest &= rest - 1) {
        int slot = Words.lowest(word, rest);
        int newSlot = newSlots.applyAsInt(slot);
        if (newSlot != SegmentSlots.NONE) {
          builder.add(newSlot, frequency(stored, slot));
        }
      }
    }
  }

  @Override
  public long bytes() {
    return 16L * bits.length + frequencies.length + 64L * largeFrequencies.size();
  }

  /** 0 if the slot lacks the term. It does not branch on that, which no processor can predict. */
  private int frequency(byte[] stored, int slot) {
    long word = bits[slot >>> 6];
    int present = -(int) (word >>> slot & 1);
    int index = firstFrequency[slot >>> 6] + Long.bitCount(word & ((1L << slot) - 1));
    int frequency = stored[index & present] & 0xFF & present;
    return frequency == LARGE ? largeFrequencies.getOrDefault(slot, LARGE) : frequency;
  }

  @Override
  public Clause clause(TermWeight weight, Scratch scratch) {
    byte[] stored = frequencies;
    return new Clause() {
      @Override
      public long[] match(Window window, long[] candidates) {
        return window.gather(bits, scratch);
      }

      @Override
      public void score(Batch batch, float needed, float[] out) {
        for (int i = 0; i < batch.size; i++) {
          int slot = batch.slots[i];
          out[i] = frequency(stored, slot) * weight.lengthFactor(slot);
        }
        weight.saturate(out, batch.size);
      }

      @Override
      public void bound(Matches matches, float[] out) {
        Window window = matches.window();
        float scale = Math.max(1, weight.averageLength() / peakAverageLength) * TopByScore.SLACK;
        for (int i = 0; i < window.size(); i++) {
          out[i] = peaks[window.words()[i]] * scale;
        }
        weight.saturate(out, window.size());
      }
    };
  }
}
