package io.evenkeel.index.rank;

import io.evenkeel.index.match.AreaClause;
import io.evenkeel.index.match.Circle;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.schema.LuceneLayout;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Orders by distance. Nearest first, it measures only the matches in a circle. */
final class ByDistance extends Measure {
  /** More than the two ways of measuring differ by. */
  private static final double SPARE_METERS = 1;

  private static final double FIRST_GUESS_METERS = 2_000;
  private static final double LAST_GUESS_METERS = 5_000_000;

  /** If more of the matches are wanted, they are so few that measuring all is quicker. */
  private static final float LARGEST_GUESSED_PART = 0.03f;

  private final SortKey.Distance key;
  private final boolean onPlane;
  private final @Nullable NumberField field;
  private final Scratch scratch;

  ByDistance(SortKey.Distance key, boolean onPlane, @Nullable NumberField field, Scratch scratch) {
    this.key = key;
    this.onPlane = onPlane;
    this.field = field;
    this.scratch = scratch;
  }

  @Override
  long number(int slot, float score) {
    double meters = Double.POSITIVE_INFINITY;
    if (field != null) {
      for (int start = field.start(slot), index = start; index < field.end(slot); index++) {
        scratch.budget.spend(1);
        double next = meters(field.value(index));
        meters = index == start || next > meters == key.useMax() ? next : meters;
      }
    }
    return NumericUtils.doubleToSortableLong(meters);
  }

  private double meters(long point) {
    return onPlane
        ? SortKey.Distance.round(LuceneLayout.planeMeters(key.latitude(), key.longitude(), point))
        : key.meters(point);
  }

  /** Widens a circle until it holds the wanted part of the segment. */
  @Override
  @Nullable SortValue guess(float part, @Nullable SortValue after) {
    Boxes boxes = field == null ? null : field.boxes();
    if (boxes == null || key.descending() || after != null) {
      return null;
    }
    float wanted = part * Slots.RUN * boxes.complete().length;
    for (double meters = FIRST_GUESS_METERS;
        meters < LAST_GUESS_METERS && part < LARGEST_GUESSED_PART;
        meters *= 2) {
      if (new Circle(key.latitude(), key.longitude(), meters).surelyHolds(boxes) >= wanted) {
        return SortValue.ofDouble(meters);
      }
    }
    return null;
  }

  @Override
  void keepUpTo(SortValue last, Slots matches) {
    if (field != null && !key.descending() && Double.isFinite(last.asDouble())) {
      var circle = new Circle(key.latitude(), key.longitude(), last.asDouble() + SPARE_METERS);
      AreaClause.of(field, circle, scratch).match(matches, matches);
    }
  }
}
