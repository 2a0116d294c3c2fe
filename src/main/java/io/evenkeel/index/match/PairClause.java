package io.evenkeel.index.match;

import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;

/** The slots in which one term follows another, from the list that a large base has of them. */
final class PairClause extends Clause implements Occurrences {
  private final PhraseIndex.PairList list;
  private final TermField field;
  private final float peak;
  private final Scratch scratch;
  private final SlotValues frequencies = new SlotValues();

  PairClause(PhraseIndex.PairList list, TermField field, float peak, Scratch scratch) {
    super(Math.min(list.size(), field.slots()) / (field.slots() + 1f), 0);
    this.list = list;
    this.field = field;
    this.peak = peak;
    this.scratch = scratch;
  }

  @Override
  public void match(Slots in, Slots out) {
    scratch.budget.spend(list.size() / Long.SIZE);
    frequencies.slots.elementsCount = 0;
    list.find(in, frequencies.slots, frequencies.values);
    out.clear();
    for (int i = 0; i < frequencies.slots.size(); i++) {
      int slot = frequencies.slots.get(i);
      out.add(slot >>> 6, 1L << slot);
    }
  }

  @Override
  public void presences(int[] slots, int count, int[] out) {
    frequencies.read(slots, count, out);
    for (int i = 0; i < count; i++) {
      out[i] = Postings.presence(out[i], field.norm(slots[i]));
    }
  }

  @Override
  public float peak() {
    return peak;
  }
}
