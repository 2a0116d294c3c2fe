package io.evenkeel.index.base;

import io.evenkeel.index.segment.Slots;

/** An {@link Entry} in the form of a bitmap. */
final class BitmapPostings extends BasePostings {
  private final long words;
  private final long marks;
  private final long details;

  BitmapPostings(BaseTerms field, long entry, Buffer buffer) {
    super(field, entry, buffer);
    int count = Entry.words(field.slots());
    words = Entry.aligned(Entry.body(entry));
    marks = words + 8L * count;
    details = marks + 4L * count;
  }

  /** Sets {@code out} to the slots of {@code in} that are in the bitmap at an address. */
  static void and(long bitmap, int run, Slots in, Slots out) {
    long first = bitmap + (long) run * Slots.WORDS * Long.BYTES;
    long[] from = in.words;
    long[] to = out.words;
    long used = 0;
    for (long rest = in.summary; rest != 0; rest &= rest - 1) {
      int word = Slots.lowest(rest);
      long both = from[word] & Memory.i64(first + 8L * word);
      to[word] = both;
      used |= Slots.bit(both, word);
    }
    out.summary = used;
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    and(words, run, in, out);
  }

  @Override
  void details(int[] slots, int count, int[] out) {
    for (int i = 0; i < count; i++) {
      int word = slots[i] >>> 6;
      int earlier = Long.bitCount(Memory.i64(words + 8L * word) & ~(-1L << slots[i]));
      out[i] = Memory.u16(details + 2L * ((Memory.i32(marks + 4L * word) >>> 8) + earlier));
    }
  }

  @Override
  public void keepReaching(int run, float saturation, Slots slots) {
    int least = (int) Math.ceil(saturation * Entry.PEAK_STEPS);
    long first = marks + (long) run * Slots.WORDS * Integer.BYTES;
    long kept = 0;
    for (long rest = slots.summary; rest != 0; rest &= rest - 1) {
      int word = Slots.lowest(rest);
      kept |= (long) ((least - 1 - (Memory.i32(first + 4L * word) & 0xFF)) >>> 31) << word;
    }
    slots.summary = kept;
  }
}
