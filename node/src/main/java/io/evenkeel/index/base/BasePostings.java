package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.Vectors;
import java.lang.invoke.VarHandle;

/** What the two forms of an {@link KeyEntry} have in common. */
abstract sealed class BasePostings extends Postings permits BitmapPostings, ListPostings {
  /** Stands for the detail of a slot that it lacks. Its low bits pass for a whole detail. */
  static final int ABSENT = 3 << (Detail.BITS - 1);

  final Buffer buffer;
  final BaseTerms field;
  private final long entry;

  // These grow in a delta, and a search must not see them change.
  private final int count;
  private final long runs;
  private final int peak;

  BasePostings(BaseTerms field, long entry, Buffer buffer) {
    this.field = field;
    this.entry = entry;
    this.buffer = buffer;
    count = Memory.i32(entry + KeyEntry.COUNT);
    runs = Memory.i64(entry + KeyEntry.RUNS);
    peak = Memory.u8(entry + KeyEntry.PEAK);
    VarHandle.loadLoadFence();
  }

  /** Writes the details of some slots, which are in order, or {@link #ABSENT}. */
  abstract void details(int[] slots, int count, int[] out);

  /** Writes the 64 words of one of its runs. */
  abstract void spread(int run, long[] words);

  @Override
  public final long read(int run, long[] words) {
    spread(run, words);
    // A delta's entry may have later slots than its view does.
    int shown = Math.max(0, field.slots() - (run << Slots.RUN_SHIFT));
    for (int word = shown >>> 6; word < Slots.WORDS; word++) {
      words[word] &= word == shown >>> 6 ? ~(-1L << shown) : 0;
    }
    return Vectors.summary(words, 0);
  }

  @Override
  public final int number() {
    return field.termOf(key());
  }

  final int key() {
    return Memory.i32(entry + KeyEntry.NUMBER);
  }

  @Override
  public final int count() {
    return count;
  }

  @Override
  public final long runs() {
    return runs;
  }

  @Override
  public final float peak() {
    return peak / KeyEntry.PEAK_STEPS;
  }

  @Override
  public final void presences(int[] slots, int count, int[] out) {
    details(slots, count, out);
    int floor = field.normFloor();
    for (int i = 0; i < count; i++) {
      int detail = out[i];
      out[i] =
          Detail.isWhole(detail)
              ? Detail.presence(detail, floor) & ((detail >>> Detail.BITS) - 1)
              : lookUp(slots[i], detail);
    }
  }

  private int lookUp(int slot, int detail) {
    int frequency = Detail.frequency(detail);
    if (frequency == Detail.MOST_FREQUENCY) {
      frequency = field.keyFrequency(key(), slot, buffer.tokens);
    }
    return presence(frequency, field.norm(slot, detail));
  }
}
