package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.jspecify.annotations.Nullable;

/** A query that Lucene runs over the segment, asked only about what the other clauses left. */
final class LuceneClause extends Clause {
  private final Scorer scorer;
  private final DocIdSetIterator candidates;
  private final @Nullable TwoPhaseIterator check;
  private final float @Nullable [] scoreBySlot;
  private final Scratch scratch;

  LuceneClause(Scorer scorer, boolean scored, Scratch scratch) {
    super(-1, ASKS_LUCENE, scored ? Float.POSITIVE_INFINITY : 0);
    this.scorer = scorer;
    this.scratch = scratch;
    check = scorer.twoPhaseIterator();
    candidates = check == null ? scorer.iterator() : check.approximation();
    scoreBySlot = scored ? scratch.floats.take() : null;
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    int mark = scratch.ints.mark();
    int[] slots = scratch.ints.take();
    int count = in.list(run, slots, 0);
    scratch.budget.spend(count);
    int found = 0;
    try {
      for (int i = 0; i < count; i++) {
        int slot = slots[i];
        int next = candidates.docID() < slot ? candidates.advance(slot) : candidates.docID();
        if (next == slot && (check == null || check.matches())) {
          slots[found++] = slot;
          if (scoreBySlot != null) {
            scoreBySlot[slot & (Slots.RUN - 1)] = scorer.score();
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.set(slots, 0, found);
    scratch.ints.release(mark);
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = scoreBySlot == null ? 0 : scoreBySlot[slots[i] & (Slots.RUN - 1)];
    }
  }
}
