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
    Slots having = scratch.sets.take();
    Batch batch = scratch.batches.take();
    double[] sums = scratch.termSums;
    Arrays.fill(sums, 0, count, 0);
    for (int term = 0; term < terms.length; term++) {
      if ((terms[term].runs() & asked.set.runs) != 0) {
        terms[term].match(asked.set, having);
        for (long runs = having.runs; runs != 0; ) {
          runs = batch.fill(having, runs);
          add(term, batch, asked, sums);
        }
        scratch.budget.spend(Long.bitCount(asked.set.runs));
      }
    }
    for (int i = 0; i < count; i++) {
      out[i] = (float) sums[i];
    }
    scratch.release(mark);
  }

  private void add(int term, Batch batch, ListedSlots asked, double[] sums) {
    int[] presences = scratch.presences;
    float[] byNorm = scratch.lengthFactors(averageLength);
    terms[term].presences(batch.slots, batch.count, presences);
    for (int i = 0; i < batch.count; i++) {
      sums[asked.indexOf(batch.slots[i])] +=
          Bm25Clause.scoreOf(weights[term], presences[i], byNorm);
    }
  }
}
