package io.evenkeel.index.base;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.NumberField;
import java.util.Arrays;

/**
 * A delta's number field, of which a slot has one value at most, laid out as a base's is. The bins
 * are cut once, by the values so far, and later values widen them. So it has room for only a
 * quarter more slots, and is then made anew.
 */
public final class GrowingBins {
  /** A delta has a bin for so many of a base's. */
  private static final int COARSENESS = 4;

  private final Region region;
  private final int capacity;
  private final long values;
  private final long atLeast;
  private final long binBySlot;
  private final Cuts cuts;
  private int slots;

  /** Cuts the bins of a field of that many slots, of which one at least has a value. */
  public GrowingBins(Region region, NumberField field, int slotsSoFar) {
    this.region = region;
    long[] sorted = new long[field.end(slotsSoFar - 1)];
    Arrays.setAll(sorted, field::value);
    Arrays.sort(sorted);
    cuts =
        BinsWriter.cuts(
            sorted, Bins.MOST / COARSENESS, bin -> BinsWriter.partBelow(COARSENESS * bin));
    Arrays.fill(cuts.totals(), 0);

    capacity = 512 * Math.ceilDiv(slotsSoFar + slotsSoFar / 4, 512); // Bitmaps of whole lines.
    values = region.take(8L * capacity, 64);
    atLeast = region.take((long) cuts.size() * capacity / Byte.SIZE, 64);
    binBySlot = region.take(capacity, 64);
  }

  public boolean hasRoomFor(int deltaSlots) {
    return deltaSlots <= capacity;
  }

  /** Takes in the field's new slots, and returns it in this form. */
  public NumberField view(NumberField field, int deltaSlots) {
    for (; slots < deltaSlots; slots++) {
      int start = field.start(slots);
      int bin = start < field.end(slots) ? add(slots, field.value(start)) : Bins.MOST_FINE;
      Memory.put8(region.start() + binBySlot + slots, bin);
    }

    var now = new Cuts(cuts.lows().clone(), cuts.highs().clone(), cuts.totals().clone());
    var bins = new Contents.Binning(now, atLeast, now, binBySlot, 0);
    boolean full = now.below(now.size()) == slots;
    var contents = new Contents.Numbers("", 0, 0, atLeast, values, 0, full, false, bins, null);
    return new BaseNumbers(contents, region.start(), capacity);
  }

  private int add(int slot, long value) {
    int bin = Math.min(cuts.firstReaching(value), cuts.size() - 1);
    cuts.lows()[bin] = Math.min(cuts.low(bin), value);
    cuts.highs()[bin] = Math.max(cuts.high(bin), value);
    for (int higher = bin + 1; higher <= cuts.size(); higher++) {
      cuts.totals()[higher]++;
    }

    Memory.put64(region.start() + values + 8L * slot, value);
    long word = region.start() + atLeast + 8L * (slot >>> 6);
    for (int lower = 0; lower <= bin; lower++, word += capacity / Byte.SIZE) {
      Memory.put64(word, Memory.i64(word) | 1L << slot);
    }
    return bin;
  }
}
