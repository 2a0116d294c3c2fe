package io.evenkeel.index.base;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Slots;

/** A field's bins in a base. {@link Contents.Binning} describes its sections. */
final class BaseBins extends Bins {
  private final long bySlot;
  private final long atLeast;
  private final long values;
  private final long sorted;
  private final long bitmapBytes;

  /** Whether every slot has a value. */
  private final boolean full;

  BaseBins(Contents.Binning bins, long file, long values, int slots, boolean full) {
    super(bins.cuts(), bins.fine());
    this.full = full;
    this.values = values;
    bySlot = file + bins.fineBySlot();
    sorted = bins.sorted() == 0 ? 0 : file + bins.sorted();
    atLeast = file + bins.atLeast();
    bitmapBytes = 8L * KeyEntry.words(slots);
  }

  @Override
  public void match(int fromBin, int toBin, Slots in, Slots out) {
    if (fromBin >= toBin) {
      out.clear();
      return;
    }
    if (fromBin == 0 && full) {
      out.set(in);
    } else {
      and(fromBin, 0, in, out);
    }
    matchBelow(toBin, out, out);
  }

  @Override
  public void matchBelow(int bin, Slots in, Slots out) {
    if (bin < cuts().size()) {
      and(bin, -1, in, out);
    } else {
      out.set(in);
    }
  }

  @Override
  public long bitmapFrom(int bin) {
    return atLeast + bin * bitmapBytes;
  }

  @Override
  public boolean isFull() {
    return full;
  }

  private void and(int bin, long flip, Slots in, Slots out) {
    out.setAnd(in, bitmapFrom(bin), flip);
  }

  @Override
  public void values(int[] slots, int count, long missing, long[] out) {
    for (int i = 0; i < count; i++) {
      long present = full ? -1 : -((Memory.i64(atLeast + 8L * (slots[i] >>> 6)) >>> slots[i]) & 1);
      out[i] = (Memory.i64(values + 8L * slots[i]) & present) | (missing & ~present);
    }
  }

  @Override
  public void fineBins(int[] slots, int from, int to, int[] out) {
    for (int i = from; i < to; i++) {
      out[i - from] = Memory.u8(bySlot + slots[i]);
    }
  }

  @Override
  public int countAtMost(long value) {
    if (sorted == 0) {
      return countUnsorted(value);
    }
    int bin = fine().firstReaching(value);
    int low = fine().below(bin);
    for (int high = fine().below(fine().firstAbove(value)); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Memory.i64(sorted + 8L * middle) <= value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** A delta's bitmaps go on past its view, which has as many values as its cuts say. */
  private int countUnsorted(long most) {
    int count = 0;
    for (int slot = 0, left = cuts().below(cuts().size()); left > 0; slot++) {
      int present = (int) (Memory.i64(atLeast + 8L * (slot >>> 6)) >>> slot) & 1;
      count += present & ~Cuts.isBelow(most, Memory.i64(values + 8L * slot));
      left -= present;
    }
    return count;
  }
}
