package io.evenkeel.index.rank;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortValue;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Orders by score. */
final class ByScore extends Measure {
  /** About what a match of the weightiest field, or of most of the words, reaches. */
  private static final float GOOD_PART_OF_CEILING = 0.55f;

  private final boolean descending;
  private final Clause query;

  ByScore(boolean descending, Clause query) {
    this.descending = descending;
    this.query = query;
  }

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

  @Override
  void keepUpTo(SortValue last, Slots matches) {
    if (descending) {
      query.keepReaching((float) last.asDouble(), matches);
    }
  }

  @Override
  @Nullable SortValue guess(float part, @Nullable SortValue after) {
    return descending && after == null && Float.isFinite(query.ceiling)
        ? SortValue.ofDouble(GOOD_PART_OF_CEILING * query.ceiling)
        : null;
  }
}
