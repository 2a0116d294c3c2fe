package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.Bins;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Cuts a field's numbers into bins, and writes them. */
final class BinsWriter {
  /**
   * The bins at each end halve in size this many times, so that the newest or best-paid few are
   * found without reading many others.
   */
  private static final int HALVINGS = 6;

  private static final int EVEN_BINS = Bins.MOST - 2 * HALVINGS;

  private BinsWriter() {}

  /**
   * Writes the bins.
   *
   * @param values every value, in an array that this may reorder
   * @param bySlot the value of each slot that is present
   */
  static Contents.Binning write(long[] values, long[] bySlot, long[] present, FileWriter out)
      throws IOException {
    Arrays.sort(values);
    int[] below = cuts(values);
    long[] lows = new long[below.length - 1];
    long[] highs = new long[lows.length];
    Arrays.setAll(lows, bin -> values[below[bin]]);
    Arrays.setAll(highs, bin -> values[below[bin + 1] - 1]);
    int words = present.length;
    byte[] bins = new byte[bySlot.length];
    long[] atLeast = new long[lows.length * words];
    for (int slot = 0; slot < bins.length; slot++) {
      int bin = Bins.MOST;
      if ((present[slot >>> 6] & 1L << slot) != 0) {
        bin = Bins.firstReaching(highs, bySlot[slot]);
        atLeast[bin * words + (slot >>> 6)] |= 1L << slot;
      }
      bins[slot] = (byte) bin;
    }
    for (int at = atLeast.length - words - 1; at >= 0; at--) {
      atLeast[at] |= atLeast[at + words];
    }
    return new Contents.Binning(
        lows,
        highs,
        below,
        out.section(MemorySegment.ofArray(bins)),
        out.section(MemorySegment.ofArray(atLeast)));
  }

  /** Where each bin starts among the sorted values, and their end. Equal values stay together. */
  private static int[] cuts(long[] sorted) {
    var cuts = IntArrayList.from(0);
    for (int bin = 1; bin <= Bins.MOST; bin++) {
      int last = cuts.get(cuts.size() - 1);
      int cut = Math.max(last + 1, (int) (sorted.length * partBelow(bin)));
      while (cut < sorted.length && sorted[cut] == sorted[cut - 1]) {
        cut++;
      }
      if (cut <= sorted.length && sorted.length * partBelow(bin) > last) {
        cuts.add(cut);
      }
    }
    return cuts.toArray();
  }

  private static double partBelow(int bin) {
    if (bin > Bins.MOST / 2) {
      return 1 - partBelow(Bins.MOST - bin);
    }
    double bins = bin > HALVINGS ? bin - HALVINGS : Math.scalb(1.0, bin - HALVINGS - 1);
    return bin == 0 ? 0 : bins / EVEN_BINS;
  }
}
