package io.evenkeel.index.base;

import io.evenkeel.index.segment.Slots;

/** An {@link Entry} in the form of a bitmap. */
final class BitmapPostings extends BasePostings {
  private final int wordCount;
  private final long words;
  private final long marks;
  private final long details;

  BitmapPostings(BaseTerms field, long entry, Buffer buffer) {
    super(field, entry, buffer);
    wordCount = Entry.words(field.slots());
    words = Entry.aligned(Entry.body(entry));
    marks = words + 8L * wordCount;
    details = marks + 4L * wordCount;
  }

  /**
   * Sets {@code out} to the slots of {@code in} that are in the bitmap at an address, or with a
   * {@code flip} of -1, to those that are not.
   */
  static void and(long bitmap, long flip, Slots in, Slots out) {
    Fetch.words(bitmap, Long.BYTES, in);
    long[] from = in.words;
    long[] to = out.words;
    long used = 0;
    for (long runs = in.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      long summary = 0;
      for (long rest = in.summaries[run]; rest != 0; rest &= rest - 1) {
        int word = (run << 6) + Slots.lowest(rest);
        long both = from[word] & (Memory.i64(bitmap + 8L * word) ^ flip);
        to[word] = both;
        summary |= Slots.bit(both, word);
      }
      used |= out.summarise(run, summary);
    }
    out.runs = used;
  }

  @Override
  public void match(Slots in, Slots out) {
    and(words, 0, in, out);
  }

  @Override
  public long read(int run, long[] out) {
    long summary = 0;
    for (int word = run << 6; word < Math.min(wordCount, (run + 1) << 6); word++) {
      long slots = Memory.i64(words + 8L * word);
      out[word - (run << 6)] = slots;
      summary |= Slots.bit(slots, word);
    }
    return summary;
  }

  @Override
  void details(int[] slots, int count, int[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = slots[i] >>> 6;
    }
    Fetch.entries(marks, Integer.BYTES, out, 0, count);
    for (int i = 0; i < count; i++) {
      int word = slots[i] >>> 6;
      int earlier = Long.bitCount(Memory.i64(words + 8L * word) & ~(-1L << slots[i]));
      out[i] = (Memory.i32(marks + 4L * word) >>> 8) + earlier;
    }
    Fetch.entries(details, Character.BYTES, out, 0, count);
    for (int i = 0; i < count; i++) {
      out[i] = Memory.u16(details + 2L * out[i]);
    }
  }

  @Override
  public void keepReaching(float saturation, Slots slots) {
    Fetch.words(marks, Integer.BYTES, slots);
    int least = (int) Math.ceil(saturation * Entry.PEAK_STEPS);
    long used = 0;
    for (long runs = slots.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      long kept = 0;
      for (long rest = slots.summaries[run]; rest != 0; rest &= rest - 1) {
        int word = (run << 6) + Slots.lowest(rest);
        kept |= (long) ((least - 1 - (Memory.i32(marks + 4L * word) & 0xFF)) >>> 31) << word;
      }
      used |= slots.summarise(run, kept);
    }
    slots.runs = used;
  }
}
