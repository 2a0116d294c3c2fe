package io.evenkeel.index.rank;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import org.jspecify.annotations.Nullable;

/** Orders by a number or a date. With bins, it reads only the values in the first few. */
final class ByNumber extends Measure {
  private final SortKey.Numeric key;
  private final @Nullable NumberField field;
  private final @Nullable Bins bins;
  private final Clause query;
  private final int slots;
  private final Scratch scratch;

  ByNumber(SortKey.Numeric key, Segment segment, Clause query, Scratch scratch) {
    this.key = key;
    this.query = query;
    this.scratch = scratch;
    slots = segment.size();
    field = segment.numbers(key.field());
    bins = field == null ? null : field.bins();
  }

  /** The {@linkplain Row#rank rank} of a segment's middle bin, or the last if it has no bins. */
  static long usualRank(SortKey.Numeric key, Segment segment) {
    NumberField field = segment.numbers(key.field());
    Bins bins = field == null ? null : field.bins();
    if (bins == null) {
      return Long.MAX_VALUE;
    }
    long middle = bins.cuts().low(bins.cuts().size() / 2);
    return key.descending() ? ~middle : middle;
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
    // A search for the newest often also asks for only the last few days.
    Cuts cuts = bins.cuts();
    Bins.Span span = query.spanOfMatches(bins);
    int from = span == null ? 0 : span.from();
    int to = span == null ? cuts.size() : span.to();
    float wanted = part * (span == null ? slots : cuts.below(to) - cuts.below(from));
    if (key.descending()) {
      int end = after == null ? to : Math.min(to, cuts.firstReaching(after.number()));
      for (int bin = end - 1; bin > from; bin--) {
        if (cuts.below(end) - cuts.below(bin) >= wanted) {
          return SortValue.of(cuts.low(bin));
        }
      }
    } else {
      int start = after == null ? from : Math.max(from, cuts.firstAbove(after.number()));
      for (int bin = start; bin < to - 1; bin++) {
        if (cuts.below(bin + 1) - cuts.below(start) >= wanted) {
          return SortValue.of(cuts.high(bin));
        }
      }
    }
    return null;
  }

  @Override
  boolean places(int[] slots, int count, long[] out) {
    if (bins == null) {
      return false;
    }
    bins.values(slots, count, key.missing(), out);
    for (int i = 0; i < count && key.descending(); i++) {
      out[i] = ~out[i];
    }
    return true;
  }
}
