package io.evenkeel.index.match;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import java.util.Arrays;

/** As {@link TermScores}, for any of many terms, of which a listing has few. */
final class ManyTermScores extends Scoring {
  private final Postings[] terms;
  private final float[] weights;
  private final float averageLength;
  private final Scratch scratch;

  ManyTermScores(
      Clause matcher, Postings[] terms, float[] weights, float averageLength, Scratch scratch) {
    super(matcher, Float.POSITIVE_INFINITY);
    this.terms = terms;
    this.weights = weights;
    this.averageLength = averageLength;
    this.scratch = scratch;
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    var mark = scratch.mark();
    var asked = new ListedSlots(slots, count, scratch);
    double[] sums = scratch.termSums;
    Arrays.fill(sums, 0, count, 0);
    for (int term = 0; term < terms.length; term++) {
      add(terms[term], weights[term], averageLength, asked, scratch);
    }
    for (int i = 0; i < count; i++) {
      out[i] = (float) sums[i];
    }
    scratch.release(mark);
  }

  /** Adds a term's scores to the scratch's sums. It takes time only for the slots that have it. */
  static void add(
      Postings term, float weight, float averageLength, ListedSlots asked, Scratch scratch) {
    if ((term.runs() & asked.set.runs) == 0) {
      return;
    }
    var mark = scratch.mark();
    Slots having = scratch.sets.take();
    Batch batch = scratch.batches.take();
    float[] byNorm = scratch.lengthFactors(averageLength);
    term.match(asked.set, having);
    for (long runs = having.runs; runs != 0; ) {
      runs = batch.fill(having, runs);
      term.presences(batch.slots, batch.count, scratch.presences);
      for (int i = 0; i < batch.count; i++) {
        scratch.termSums[asked.indexOf(batch.slots[i])] +=
            Bm25Clause.scoreOf(weight, scratch.presences[i], byNorm);
      }
    }
    scratch.budget.spend(Long.bitCount(asked.set.runs));
    scratch.release(mark);
  }
}
