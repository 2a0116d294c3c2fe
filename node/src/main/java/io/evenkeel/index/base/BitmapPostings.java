package io.evenkeel.index.base;

import io.evenkeel.index.segment.BoundVectors;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Slots;

/** An {@link KeyEntry} in the form of a bitmap. */
final class BitmapPostings extends BasePostings {
  private final int wordCount;
  private final long words;
  private final long marks;
  private final long details;

  BitmapPostings(BaseTerms field, long entry, Buffer buffer) {
    super(field, entry, buffer);
    wordCount = KeyEntry.words(field.capacity());
    words = KeyEntry.aligned(KeyEntry.body(entry));
    marks = words + 8L * wordCount;
    details = marks + 4L * wordCount;
  }

  @Override
  public void match(Slots in, Slots out) {
    out.setAnd(in, words, 0);
  }

  @Override
  public long bitmap() {
    return words;
  }

  @Override
  void spread(int run, long[] out) {
    for (int word = 0; word < Slots.WORDS; word++) {
      int at = (run << 6) + word;
      out[word] = at < wordCount ? Memory.i64(words + 8L * at) : 0;
    }
  }

  /** The index of a slot's detail, or -1. */
  private int place(int slot) {
    long word = Memory.i64(words + 8L * (slot >>> 6));
    int place =
        (Memory.i32(marks + 4L * (slot >>> 6)) >>> 8) + Long.bitCount(word & ~(-1L << slot));
    return place | (((int) (word >>> slot) & 1) - 1);
  }

  @Override
  void details(int[] slots, int count, int[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = place(slots[i]);
    }
    for (int i = 0; i < count; i++) {
      int lacks = out[i] >> 31;
      out[i] = (Memory.u16(details + 2L * out[i]) & ~lacks) | (ABSENT & lacks);
    }
  }

  @Override
  public int peaksCost(long runs) {
    return 0;
  }

  /** It reads the marks of whole runs. The details and the padding cover the last one. */
  @Override
  public void addPeaks(Slots set, int weight, int[] bounds) {
    BoundVectors.addMapped(marks, weight, set.runs, bounds);
  }

  @Override
  public void addTo(long[] bitmap, Slots in) {
    in.addTo(bitmap, words);
  }
}
