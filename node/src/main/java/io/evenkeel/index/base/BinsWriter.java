package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/** Cuts a field's numbers into bins, and writes them. */
final class BinsWriter {
  private BinsWriter() {}

  /**
   * Writes the bins.
   *
   * @param values every value, in an array that this may reorder
   * @param bySlot the value of each slot that is present
   */
  static Contents.Binning write(
      long[] values, long[] bySlot, long[] present, FileWriter out, Cancellation cancellation)
      throws IOException {
    Arrays.sort(values);
    Cuts cuts = cuts(values, Bins.MOST, BinsWriter::partBelow);
    Cuts fine = cuts(values, Bins.MOST_FINE, bin -> (double) bin / Bins.MOST_FINE);
    int words = present.length;
    byte[] fineBySlot = new byte[bySlot.length];
    long[] atLeast = new long[cuts.size() * words];
    for (int slot = 0; slot < bySlot.length; slot++) {
      fineBySlot[slot] = (byte) Bins.MOST_FINE;
      if ((present[slot >>> 6] & 1L << slot) != 0) {
        atLeast[cuts.firstReaching(bySlot[slot]) * words + (slot >>> 6)] |= 1L << slot;
        fineBySlot[slot] = (byte) fine.firstReaching(bySlot[slot]);
      }
      cancellation.check();
    }
    for (int at = atLeast.length - words - 1; at >= 0; at--) {
      atLeast[at] |= atLeast[at + words];
    }
    return new Contents.Binning(
        cuts,
        out.section(MemorySegment.ofArray(atLeast)),
        fine,
        out.section(MemorySegment.ofArray(fineBySlot)),
        out.section(MemorySegment.ofArray(values)));
  }

  /** Equal values stay together, so there may be fewer bins. */
  static Cuts cuts(long[] sorted, int most, IntToDoubleFunction partBelow) {
    var starts = IntArrayList.from(0);
    for (int bin = 1; bin <= most; bin++) {
      int last = starts.get(starts.size() - 1);
      int cut = (int) Math.ceil(sorted.length * partBelow.applyAsDouble(bin));
      if (cut > last) {
        while (cut < sorted.length && sorted[cut] == sorted[cut - 1]) {
          cut++;
        }
        starts.add(cut);
      }
    }
    int[] below = starts.toArray();
    long[] lows = new long[below.length - 1];
    long[] highs = new long[lows.length];
    Arrays.setAll(lows, bin -> sorted[below[bin]]);
    Arrays.setAll(highs, bin -> sorted[below[bin + 1] - 1]);
    return new Cuts(lows, highs, below);
  }

  /**
   * Bins narrow towards each end, where most ranges start and where the newest or best-paid few are
   * found without reading many others.
   */
  static double partBelow(int bin) {
    return (1 - Math.cos(Math.PI * bin / Bins.MOST)) / 2;
  }
}
