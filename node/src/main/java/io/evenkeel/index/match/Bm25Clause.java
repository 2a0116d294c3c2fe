package io.evenkeel.index.match;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Bm25;

/** Scores occurrences by BM25. */
final class Bm25Clause extends Scoring {
  /** Far more than rounding can add to a saturation. */
  private static final float ROUNDING = 1e-5f;

  /** So many matches are offered before the bar is looked at again, and then four times as many. */
  private static final int FIRST_STEP = 32;

  private final Occurrences occurrences;

  private final float weight;
  private final float averageLength;
  private final Scratch scratch;

  Bm25Clause(
      Occurrences.Counted counted,
      TermField field,
      float weight,
      float averageLength,
      Scratch scratch) {
    super(
        counted.matcher(),
        ceiling(weight, counted.occurrences().peak(), stretch(field, averageLength)));
    this.occurrences = counted.occurrences();

    this.weight = weight;
    this.averageLength = averageLength;
    this.scratch = scratch;
  }

  /** The most by which the cluster's average length raises a saturation over the segment's own. */
  static float stretch(TermField field, float averageLength) {
    return Math.max(1, averageLength / field.averageLength());
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    int mark = scratch.ints.mark();
    int[] presences = scratch.ints.take();
    occurrences.presences(slots, count, presences);
    scoreAll(weight, presences, count, scratch.lengthFactors(averageLength), out);
    scratch.ints.release(mark);
  }

  /**
   * Its own score is far cheaper than the whole query's, so it offers only what reaches the bar.
   */
  @Override
  void offerBestOfMany(Slots candidates, int count, Collector collector) {
    var mark = scratch.mark();
    Batch batch = scratch.batches.take();
    float[] scores = scratch.floats.take();
    int[] reaching = scratch.ints.take();
    int step = FIRST_STEP;
    for (long runs = candidates.runs; runs != 0 && !(collector.bar() > ceiling); ) {
      runs = batch.fill(candidates, runs);
      scratch.budget.spend(batch.count / 8);
      score(batch.slots, batch.count, scores);
      for (int i = 0; i < batch.count; step = Math.min(Slots.RUN, 4 * step)) {
        float bar = collector.bar();
        int found = 0;
        for (int end = Math.min(batch.count, i + step); i < end; i++) {
          reaching[found] = batch.slots[i];
          found += scores[i] < bar ? 0 : 1;
        }
        collector.offer(reaching, found);
      }
    }
    scratch.release(mark);
  }

  /** No score is higher where the saturation, at the segment's average length, is at most that. */
  static float ceiling(float weight, float saturation, float stretch) {
    return Slack.above((double) weight * (Math.min(1, saturation * stretch) + ROUNDING));
  }

  /** The inverse: the least such saturation that may give a score. */
  static float saturation(float score, float weight, float stretch) {
    return (score / weight - ROUNDING) / stretch;
  }

  static float scoreOf(float weight, int presence, float[] byNorm) {
    return Bm25.score(weight, Postings.frequency(presence), byNorm[Postings.norm(presence)]);
  }

  static void scoreAll(float weight, int[] presences, int count, float[] byNorm, float[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = scoreOf(weight, presences[i], byNorm);
    }
  }
}
