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
  private final boolean scored;
  private final Scratch scratch;
  private final SlotValues scores;

  LuceneClause(Scorer scorer, boolean scored, ClauseMemory memory, Scratch scratch) {
    super(ASKS_LUCENE, scored ? Float.POSITIVE_INFINITY : 0);
    this.scratch = scratch;
    this.scorer = scorer;
    this.scored = scored;
    // A scorer cannot go back, so its scores are kept or the search is refused.
    scores =
        new SlotValues(
            bytes -> {
              memory.holdBytes(bytes);
              return true;
            });
    check = scorer.twoPhaseIterator();
    candidates = check == null ? scorer.iterator() : check.approximation();
  }

  /** Each side skips to the other's next slot, so the rarer one sets the cost. */
  @Override
  public void match(Slots in, Slots out) {
    int mark = scratch.sets.mark();
    Slots found = scratch.sets.take();
    found.clear();
    try {
      for (int slot = in.next(0); slot >= 0; ) {
        scratch.budget.spend(1);
        int next = candidates.docID() < slot ? candidates.advance(slot) : candidates.docID();
        if (next == slot && (check == null || check.matches())) {
          found.add(slot >>> 6, 1L << slot);
          if (scored) {
            scores.add(slot, Float.floatToRawIntBits(scorer.score()));
          }
        }
        slot = in.next(Math.max(next, slot + 1));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.set(found);
    scratch.sets.release(mark);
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
