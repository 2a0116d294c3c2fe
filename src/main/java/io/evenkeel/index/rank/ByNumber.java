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
    if (field == null || field.start(slot) == field.end(slot)) {
      return key.missing();
    }
    return field.value(key.useMax() ? field.end(slot) - 1 : field.start(slot));
  }

  @Override
  void numbers(int[] slots, float[] scores, int count, long[] out) {
    if (bins == null) {
      super.numbers(slots, scores, count, out);
    } else {
      bins.values(slots, count, key.missing(), out);
    }
  }

  @Override
  void keepUpTo(SortValue last, Slots matches) {
    keepBeyond(last.number(), key.descending(), matches);
  }

  @Override
  void keepFrom(SortValue first, Slots matches) {
    keepBeyond(first.number(), !key.descending(), matches);
  }

  private void keepBeyond(long bound, boolean upwards, Slots matches) {
    if (bins == null) {
      return;
    }
    int cut = upwards ? bins.cuts().firstReaching(bound) : bins.cuts().firstAbove(bound);
    if (upwards ? key.missing() < bound : key.missing() > bound) {
      bins.match(upwards ? cut : 0, upwards ? bins.cuts().size() : cut, matches, matches);
    } else {
      int mark = scratch.sets.mark();
      Slots beyond = scratch.sets.take();
      bins.match(upwards ? 0 : cut, upwards ? cut : bins.cuts().size(), matches, beyond);
      matches.andNot(beyond);
      scratch.sets.release(mark);
    }
  }

  @Override
  @Nullable SortValue guess(float part, @Nullable SortValue after) {
    if (bins == null) {
      return null;
    }
    float wanted = part * bins.cuts().below(bins.cuts().size());
    if (key.descending()) {
      int end = after == null ? bins.cuts().size() : bins.cuts().firstReaching(after.number());
      for (int bin = end - 1; bin > 0; bin--) {
        if (bins.cuts().below(end) - bins.cuts().below(bin) >= wanted) {
          return SortValue.of(bins.cuts().low(bin));
        }
      }
    } else {
      int start = after == null ? 0 : bins.cuts().firstAbove(after.number());
      for (int bin = start; bin < bins.cuts().size() - 1; bin++) {
        if (bins.cuts().below(bin + 1) - bins.cuts().below(start) >= wanted) {
          return SortValue.of(bins.cuts().high(bin));
        }
      }
    }
    return null;
  }
}
