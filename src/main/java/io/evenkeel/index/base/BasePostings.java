package io.evenkeel.index.base;

import io.evenkeel.index.segment.Postings;

/** What the two forms of an {@link Entry} have in common. */
abstract sealed class BasePostings extends Postings permits BitmapPostings, ListPostings {
  final Buffer buffer;
  private final BaseTerms field;
  private final long entry;

  BasePostings(BaseTerms field, long entry, Buffer buffer) {
    this.field = field;
    this.entry = entry;
    this.buffer = buffer;
  }

  /** Writes the details of some slots that it has, all of the run last matched. */
  abstract void details(int[] slots, int count, int[] out);

  @Override
  public final int number() {
    return field.termOf(key());
  }

  final int key() {
    return Memory.i32(entry + Entry.NUMBER);
  }

  @Override
  public final int count() {
    return Memory.i32(entry + Entry.COUNT);
  }

  @Override
  public final long runs() {
    return Memory.i64(entry + Entry.RUNS);
  }

  @Override
  public final float peak() {
    return Memory.u8(entry + Entry.PEAK) / Entry.PEAK_STEPS;
  }

  @Override
  public final void frequencies(int[] slots, int count, int[] out) {
    details(slots, count, out);
    for (int i = 0; i < count; i++) {
      out[i] >>>= Entry.HINT_BITS;
      if (out[i] == Entry.MOST_FREQUENCY) {
        out[i] = field.keyFrequency(key(), slots[i], buffer.tokens);
      }
    }
  }
}
