package io.evenkeel.index.match;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Bm25;

/** Scores occurrences by BM25. */
final class Bm25Clause extends Scoring {
  /** Far more than rounding can add to a saturation. */
  private static final float ROUNDING = 1e-5f;

  private final Occurrences occurrences;
  private final TermField field;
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
        weight
            * (Math.min(1, counted.occurrences().peak() * stretch(field, averageLength))
                + ROUNDING));
    this.occurrences = counted.occurrences();
    this.field = field;
    this.weight = weight;
    this.averageLength = averageLength;
    this.scratch = scratch;
  }

  /** The most by which the cluster's average length raises a saturation over the segment's own. */
  private static float stretch(TermField field, float averageLength) {
    return Math.max(1, averageLength / field.averageLength());
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    int mark = scratch.ints.mark();
    int[] presences = scratch.ints.take();
    occurrences.presences(slots, count, presences);
    float[] byNorm = scratch.lengthFactors(averageLength);
    for (int i = 0; i < count; i++) {
      int presence = presences[i];
      out[i] = Bm25.score(weight, Postings.frequency(presence), byNorm[Postings.norm(presence)]);
    }
    scratch.ints.release(mark);
  }

  /** A listing has a keyword once, and keywords have no length. */
  @Override
  public boolean isFlat() {
    return !field.isText() && occurrences instanceof PostingsClause;
  }

  @Override
  public void keepReaching(float target, Slots slots) {
    super.keepReaching(target, slots);
    if (!slots.isEmpty() && target > 0) {
      float saturation = (target / weight - ROUNDING) / stretch(field, averageLength);
      occurrences.keepSaturated(saturation, slots);
    }
  }
}
