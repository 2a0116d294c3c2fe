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
    long[] bitmap = scratch.buffer.emptyBitmap(in.runs);
    list.addTo(bitmap, in.runs);
    out.setAnd(in, bitmap, in.runs);
  }

  @Override
  public void presences(int[] slots, int count, int[] out) {
    int mark = scratch.ints.mark();
    list.frequencies(slots, count, out, scratch.ints.take());
    scratch.ints.release(mark);
    for (int i = 0; i < count; i++) {
      out[i] = Postings.presence(out[i], field.norm(slots[i]));
    }
  }

  @Override
  public float peak() {
    return peak;
  }
}
