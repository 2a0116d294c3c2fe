package io.evenkeel.index.rank;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import org.jspecify.annotations.Nullable;

/** Orders by a number or a date. With bins, it reads only the values in the first few. */
final class ByNumber extends Measure {
  private final SortKey.Numeric key;
  private final @Nullable NumberField field;
  private final @Nullable Bins bins;
  private final Scratch scratch;

  ByNumber(SortKey.Numeric key, @Nullable NumberField field, Scratch scratch) {
    this.key = key;
    this.field = field;
    this.scratch = scratch;
    bins = field == null ? null : field.bins();
  }

  @Override
  long number(int slot, float score) {
    if (bins != null) {
      return bins.value(slot, key.missing());
    } else if (field == null || field.start(slot) == field.end(slot)) {
      return key.missing();
    }
    return field.value(key.useMax() ? field.end(slot) - 1 : field.start(slot));
  }

  @Override
  void keepUpTo(int run, SortValue last, Slots matches) {
    keepBeyond(run, last.number(), key.descending(), matches);
  }

  @Override
  void keepFrom(int run, SortValue first, Slots matches) {
    keepBeyond(run, first.number(), !key.descending(), matches);
  }

  private void keepBeyond(int run, long bound, boolean upwards, Slots matches) {
    if (bins == null) {
      return;
    }
    int cut = upwards ? bins.firstReaching(bound) : bins.firstAbove(bound);
    if (upwards ? key.missing() < bound : key.missing() > bound) {
      bins.match(run, upwards ? cut : 0, upwards ? bins.size() : cut, matches, matches);
    } else {
      int mark = scratch.sets.mark();
      Slots beyond = scratch.sets.take();
      bins.match(run, upwards ? 0 : cut, upwards ? cut : bins.size(), matches, beyond);
      matches.andNot(beyond);
      scratch.sets.release(mark);
    }
  }

  @Override
  @Nullable SortValue guess(float part, @Nullable SortValue after) {
    if (bins == null) {
      return null;
    }
    float wanted = part * bins.below(bins.size());
    if (key.descending()) {
      int end = after == null ? bins.size() : bins.firstReaching(after.number());
      for (int bin = end - 1; bin > 0; bin--) {
        if (bins.below(end) - bins.below(bin) >= wanted) {
          return SortValue.of(bins.low(bin));
        }
      }
    } else {
      int start = after == null ? 0 : bins.firstAbove(after.number());
      for (int bin = start; bin < bins.size() - 1; bin++) {
        if (bins.below(bin + 1) - bins.below(start) >= wanted) {
          return SortValue.of(bins.high(bin));
        }
      }
    }
    return null;
  }
}
