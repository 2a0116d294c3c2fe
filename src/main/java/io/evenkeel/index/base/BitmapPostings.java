package io.evenkeel.index.base;

import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.Vectors;

/** An {@link Entry} in the form of a bitmap. */
final class BitmapPostings extends BasePostings {
  private final int wordCount;
  private final long words;
  private final long marks;
  private final long details;

  BitmapPostings(BaseTerms field, long entry, Buffer buffer) {
    super(field, entry, buffer);
    wordCount = Entry.words(field.capacity());
    words = Entry.aligned(Entry.body(entry));
    marks = words + 8L * wordCount;
    details = marks + 4L * wordCount;
  }

  @Override
  public void match(Slots in, Slots out) {
    out.setAnd(in, words, 0);
  }

  @Override
  void spread(int run, long[] out) {
    for (int word = 0; word < Slots.WORDS; word++) {
      int at = (run << 6) + word;
      out[word] = at < wordCount ? Memory.i64(words + 8L * at) : 0;
    }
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

  /** It reads the marks of whole runs. The details and the padding cover the last one. */
  @Override
  public void keepReaching(float saturation, Slots slots) {
    int least = (int) Math.ceil(saturation * Entry.PEAK_STEPS);
    long used = 0;
    for (long runs = slots.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      used |= slots.copyRun(slots, run, Vectors.reaching(marks + 4L * Slots.WORDS * run, least));
    }
    slots.runs = used;
  }
}
