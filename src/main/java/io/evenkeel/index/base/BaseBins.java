package io.evenkeel.index.base;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Slots;

/** A field's bins in a base. {@link Contents.Binning} describes its sections. */
final class BaseBins extends Bins {
  private final long bySlot;
  private final long atLeast;
  private final long values;
  private final long bitmapBytes;

  BaseBins(Contents.Binning bins, long file, long values, int slots) {
    super(bins.lows(), bins.highs(), bins.below());
    this.values = values;
    bySlot = file + bins.bySlot();
    atLeast = file + bins.atLeast();
    bitmapBytes = 8L * Entry.words(slots);
  }

  @Override
  public void match(int run, int fromBin, int toBin, Slots in, Slots out) {
    if (fromBin >= toBin) {
      out.summary = 0;
      return;
    }
    BitmapPostings.and(atLeast + fromBin * bitmapBytes, run, in, out);
    if (toBin < size()) {
      long above = atLeast + toBin * bitmapBytes + (long) run * Slots.WORDS * Long.BYTES;
      long used = 0;
      for (long rest = out.summary; rest != 0; rest &= rest - 1) {
        int word = Slots.lowest(rest);
        used |= Slots.bit(out.words[word] &= ~Memory.i64(above + 8L * word), word);
      }
      out.summary = used;
    }
  }

  @Override
  public long value(int slot, long missing) {
    long absent = -(Memory.u8(bySlot + slot) / MOST);
    return (Memory.i64(values + 8L * slot) & ~absent) | (missing & absent);
  }

  @Override
  public int count(int[] slots, int from, int to, int[] counts, long listed, int[] list) {
    int length = 0;
    for (int i = from; i < to; i++) {
      int bin = Memory.u8(bySlot + slots[i]);
      counts[bin]++;
      list[length] = slots[i];
      length += (int) (listed >>> bin) & ~(bin / MOST) & 1;
    }
    return length;
  }
}
