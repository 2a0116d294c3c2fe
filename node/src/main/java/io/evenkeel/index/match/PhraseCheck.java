package io.evenkeel.index.match;

import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Postings;
import java.util.List;

/** Of slots that have all the parts of a phrase, those that have the phrase. It is asked last. */
final class PhraseCheck extends Filter implements Occurrences {
  private final PhraseIndex.Counter counter;
  private final List<PostingsClause> parts;
  private final SlotValues found;
  private final boolean scored;

  /** Each part is in a listing at least as often as the phrase. */
  PhraseCheck(
      PhraseIndex.Counter counter, List<PostingsClause> parts, boolean scored, Scratch scratch) {
    super(READS_TEXT, 0, scratch);
    this.counter = counter;
    this.parts = parts;
    this.scored = scored;
    found = new SlotValues(scratch.newClauseMemory()::tryCache);
  }

  @Override
  protected int keep(int[] slots, int count) {
    int mark = scratch.ints.mark();
    int[] presences = scratch.ints.take();
    counter.count(slots, count, presences);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int presence = presences[i];
      scratch.budget.spendOnText(Postings.norm(presence));
      slots[kept] = slots[i];
      presences[kept] = presence;
      kept += -Postings.frequency(presence) >>> 31;
    }
    found.add(slots, presences, scored ? kept : 0);
    scratch.ints.release(mark);
    return kept;
  }

  @Override
  public void presences(int[] slots, int count, int[] out) {
    if (found.isWhole()) {
      found.read(slots, count, out);
      return;
    }
    counter.count(slots, count, out);
    for (int i = 0; i < count; i++) {
      scratch.budget.spend(1);
      scratch.budget.spendOnText(Postings.norm(out[i]));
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
