package io.evenkeel.index.match;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.jspecify.annotations.Nullable;

/** A query that Lucene runs over the segment, asked only about what the other clauses left. */
final class LuceneClause extends Filter {
  private final Scorer scorer;
  private final DocIdSetIterator candidates;
  private final @Nullable TwoPhaseIterator check;
  private final boolean scored;
  private final SlotValues scores = new SlotValues();

  LuceneClause(Scorer scorer, boolean scored, Scratch scratch) {
    super(ASKS_LUCENE, scored ? Float.POSITIVE_INFINITY : 0, scratch);
    this.scorer = scorer;
    this.scored = scored;
    check = scorer.twoPhaseIterator();
    candidates = check == null ? scorer.iterator() : check.approximation();
  }

  @Override
  protected int keep(int[] slots, int count) {
    int mark = scratch.ints.mark();
    int[] scoreBits = scratch.ints.take();
    int kept = 0;
    try {
      for (int i = 0; i < count; i++) {
        int slot = slots[i];
        int next = candidates.docID() < slot ? candidates.advance(slot) : candidates.docID();
        if (next == slot && (check == null || check.matches())) {
          scoreBits[kept] = scored ? Float.floatToRawIntBits(scorer.score()) : 0;
          slots[kept++] = slot;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    scores.add(slots, scoreBits, scored ? kept : 0);
    scratch.ints.release(mark);
    return kept;
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    if (!scored) {
      super.score(slots, count, out);
      return;
    }
    scores.read(slots, count, out, scratch);
  }
}
