package io.evenkeel.index.rank;

import io.evenkeel.index.match.Circle;
import io.evenkeel.index.match.CircleClause;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Orders by distance. Nearest first, it measures only the matches in a circle. */
final class ByDistance extends Measure {
  /** More than the two ways of measuring differ by. */
  private static final double SPARE_METERS = 1;

  private final SortKey.Distance key;
  private final @Nullable NumberField field;
  private final Scratch scratch;

  ByDistance(SortKey.Distance key, @Nullable NumberField field, Scratch scratch) {
    this.key = key;
    this.field = field;
    this.scratch = scratch;
  }

  @Override
  long number(int slot, float score) {
    double meters = Double.POSITIVE_INFINITY;
    if (field != null) {
      for (int start = field.start(slot), index = start; index < field.end(slot); index++) {
        scratch.budget.spend(1);
        double next = key.meters(field.value(index));
        meters = index == start || next > meters == key.useMax() ? next : meters;
      }
    }
    return NumericUtils.doubleToSortableLong(meters);
  }

  @Override
  void keepUpTo(SortValue last, Slots matches) {
    if (field != null && !key.descending() && Double.isFinite(last.asDouble())) {
      var circle = new Circle(key.latitude(), key.longitude(), last.asDouble() + SPARE_METERS);
      CircleClause.of(field, circle, scratch).match(matches, matches);
    }
  }
}
