package io.evenkeel.index.match;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.jspecify.annotations.Nullable;

/** A query that Lucene runs over the segment, asked only about what the other clauses left. */
sealed class LuceneClause extends Filter permits SlopCheck {
  /** The bits of no score. */
  static final int NO_MATCH = -1;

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
    judge(slots, count, scoreBits);
    for (int i = 0; i < count; i++) {
      int bits = scoreBits[i];
      slots[kept] = slots[i];
      scoreBits[kept] = bits;
      kept += bits == NO_MATCH ? 0 : 1;
    }
    scores.add(slots, scoreBits, scored ? kept : 0);
    scratch.ints.release(mark);
    return kept;
  }

  /** Writes the bits of each slot's score, or {@link #NO_MATCH}. */
  void judge(int[] slots, int count, int[] scoreBits) {
    for (int i = 0; i < count; i++) {
      scoreBits[i] = ask(slots[i]);
    }
  }

  /** Lucene's judgement of a slot. They must be asked about in order. */
  final int ask(int slot) {
    try {
      int next = candidates.docID() < slot ? candidates.advance(slot) : candidates.docID();
      if (next != slot || (check != null && !check.matches())) {
        return NO_MATCH;
      }
      return scored ? Float.floatToRawIntBits(scorer.score()) : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    if (!scored) {
      super.score(slots, count, out);
      return;
    }
    int mark = scratch.ints.mark();
    int[] scoreBits = scratch.ints.take();
    scores.read(slots, count, scoreBits);
    for (int i = 0; i < count; i++) {
      out[i] = Float.intBitsToFloat(scoreBits[i]);
    }
    scratch.ints.release(mark);
  }
}
