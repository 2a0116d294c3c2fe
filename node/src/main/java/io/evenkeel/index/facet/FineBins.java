package io.evenkeel.index.facet;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Slots;
import java.util.function.LongConsumer;

/** Counts slots by their fine bins, and reads the values only of those in bins that are split. */
final class FineBins {
  private final Bins bins;
  private final int[] counts = new int[Bins.MOST_FINE + 1];
  private final byte[] isSplit = new byte[Bins.MOST_FINE + 1];

  FineBins(Bins bins) {
    this.bins = bins;
  }

  void splitIf(boolean split, int bin) {
    isSplit[bin] |= (byte) (split ? 1 : 0);
  }

  /** Counts some slots, and hands over the values of those in split bins. */
  void add(int[] slots, int count, LongConsumer values, Scratch scratch) {
    int mark = scratch.ints.mark();
    int[] borderline = scratch.ints.take();
    for (int from = 0; from < count; from += Slots.RUN) {
      int length = Math.min(count - from, Slots.RUN);
      scratch.budget.spend(length / 16);
      bins.fineBins(slots, from, from + length, borderline);
      int listed = 0;
      for (int i = 0; i < length; i++) {
        int bin = borderline[i];
        counts[bin]++;
        borderline[listed] = slots[from + i];
        listed += isSplit[bin];
      }
      bins.values(borderline, listed, 0, scratch.longs);
      for (int i = 0; i < listed; i++) {
        values.accept(scratch.longs[i]);
      }
    }
    scratch.ints.release(mark);
  }

  /** How many slots were in a bin, or 0 if it is split. */
  int unread(int bin) {
    return counts[bin] * (1 - isSplit[bin]);
  }
}
