package io.evenkeel.index.match;

import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Slots;
import java.util.List;

/** Of slots that have all the parts of a phrase, those that have the phrase. It is asked last. */
final class PhraseCheck extends Clause implements Occurrences {
  private final PhraseIndex.Counter counter;
  private final List<PostingsClause> parts;
  private final Scratch scratch;
  private final int[] frequencyBySlot;

  /** Each part is in a listing at least as often as the phrase. */
  PhraseCheck(PhraseIndex.Counter counter, List<PostingsClause> parts, Scratch scratch) {
    super(-1, READS_TEXT, 0);
    this.counter = counter;
    this.parts = parts;
    this.scratch = scratch;
    frequencyBySlot = scratch.ints.take();
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    int mark = scratch.ints.mark();
    int[] slots = scratch.ints.take();
    int[] frequencies = scratch.ints.take();
    int count = in.list(run, slots, 0);
    scratch.budget.spend(count);
    counter.count(slots, count, frequencies);
    int found = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      frequencyBySlot[slot & (Slots.RUN - 1)] = frequencies[i];
      slots[found] = slot;
      found += -frequencies[i] >>> 31;
    }
    out.set(slots, 0, found);
    scratch.ints.release(mark);
  }

  @Override
  public void frequencies(int[] slots, int count, int[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = frequencyBySlot[slots[i] & (Slots.RUN - 1)];
    }
  }

  @Override
  public float peak() {
    float peak = 1;
    for (PostingsClause part : parts) {
      peak = Math.min(peak, part.peak());
    }
    return peak;
  }
}
