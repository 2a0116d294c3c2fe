package io.evenkeel.index.rank;

import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortValue;
import org.apache.lucene.util.NumericUtils;

/** Orders by score. */
final class ByScore extends Measure {

  @Override
  long number(int slot, float score) {
    return NumericUtils.doubleToSortableLong(score);
  }

  @Override
  void numbers(int[] slots, float[] scores, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      // No score is negative, so its bits are in order as they are.
      out[i] = Double.doubleToRawLongBits(scores[i]);
    }
  }

  /** {@link BestScores} does the narrowing, where the highest come first. */
  @Override
  void keepUpTo(SortValue last, Slots matches) {}
}
