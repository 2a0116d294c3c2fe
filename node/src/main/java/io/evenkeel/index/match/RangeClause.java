package io.evenkeel.index.match;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import org.jspecify.annotations.Nullable;

/**
 * The slots in some bins. A range is the bins that it touches, less the slots that fall outside it
 * in the bin at each end. Those are looked for late, when few candidates are left.
 */
final class RangeClause extends Clause {
  private final Bins bins;
  private final int from;
  private final int to;

  private RangeClause(Bins bins, int from, int to, int slots) {
    super((bins.cuts().below(to) - bins.cuts().below(from)) / (slots + 1f), 0);
    this.bins = bins;
    this.from = from;
    this.to = to;
  }

  static Clause of(NumberField field, long min, long max, int slots, Scratch scratch) {
    Bins bins = field.bins();
    if (bins == null) {
      return new ValueClause(field, value -> value >= min && value <= max, scratch);
    }
    int from = bins.cuts().firstReaching(min);
    int to = max == Long.MAX_VALUE ? bins.cuts().size() : bins.cuts().firstAbove(max);
    if (from >= to) {
      return NONE;
    }
    return AllOf.of(
        to - from == bins.cuts().size() && bins.isFull()
            ? ALL
            : new RangeClause(bins, from, to, slots),
        bins.cuts().low(from) < min ? new Edge(bins, from, min, max, scratch) : ALL,
        bins.cuts().high(to - 1) > max ? new Edge(bins, to - 1, min, max, scratch) : ALL);
  }

  @Override
  public void match(Slots in, Slots out) {
    bins.match(from, to, in, out);
  }

  @Override
  long bitmap() {
    return to == bins.cuts().size() ? bins.bitmapFrom(from) : 0;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Identity is what is meant.
  public Bins.@Nullable Span spanOfMatches(Bins asked) {
    return asked == bins ? new Bins.Span(from, to) : null;
  }

  /** Rules out the slots of a range's first or last bin whose values are outside it. */
  private static final class Edge extends Filter {
    private final Bins bins;
    private final int bin;
    private final long min;
    private final long max;

    Edge(Bins bins, int bin, long min, long max, Scratch scratch) {
      super(Math.nextUp(READS_SOME_VALUES), 0, scratch);
      this.bins = bins;
      this.bin = bin;
      this.min = min;
      this.max = max;
    }

    @Override
    void findBorderline(Slots candidates, Slots borderline) {
      // The candidates are in the range's bins already, so one side of this bin is settled.
      if (bins.cuts().low(bin) < min) {
        bins.matchBelow(bin + 1, candidates, borderline);
      } else {
        bins.match(bin, bins.cuts().size(), candidates, borderline);
      }
    }

    @Override
    protected int keep(int[] slots, int count) {
      long[] values = scratch.longs;
      bins.values(slots, count, min, values);
      int kept = 0;
      for (int i = 0; i < count; i++) {
        slots[kept] = slots[i];
        kept += Long.compareUnsigned(values[i] - min, max - min) <= 0 ? 1 : 0;
      }
      return kept;
    }
  }
}
