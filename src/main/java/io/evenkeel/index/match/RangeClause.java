package io.evenkeel.index.match;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import java.util.ArrayList;
import java.util.List;

/**
 * The slots in some bins. A range is the bins that it touches, less the slots that fall outside it
 * in the bin at each end. Those are looked for late, when few candidates are left.
 */
final class RangeClause extends Clause {
  private final Bins bins;
  private final int from;
  private final int to;

  private RangeClause(Bins bins, int from, int to, int slots) {
    super(-1, (bins.below(to) - bins.below(from)) / (slots + 1f), 0);
    this.bins = bins;
    this.from = from;
    this.to = to;
  }

  static Clause of(NumberField field, long min, long max, int slots, Scratch scratch) {
    Bins bins = field.bins();
    if (bins == null) {
      return new ValueClause(field, value -> value >= min && value <= max);
    }
    int from = bins.firstReaching(min);
    int to = bins.firstAbove(max);
    if (from >= to) {
      return NONE;
    }
    List<Clause> parts = new ArrayList<>(3);
    parts.add(new RangeClause(bins, from, to, slots));
    if (bins.low(from) < min) {
      parts.add(new Edge(bins, from, min, max, scratch));
    }
    if (bins.high(to - 1) > max) {
      parts.add(new Edge(bins, to - 1, min, max, scratch));
    }
    return AllOf.of(parts);
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    bins.match(run, from, to, in, out);
  }

  /** Everything but the slots of one bin whose values are outside a range. */
  private static final class Edge extends Clause {
    private final Bins bins;
    private final int bin;
    private final long min;
    private final long max;
    private final Scratch scratch;

    Edge(Bins bins, int bin, long min, long max, Scratch scratch) {
      super(-1, Math.nextUp(READS_SOME_VALUES), 0);
      this.bins = bins;
      this.bin = bin;
      this.min = min;
      this.max = max;
      this.scratch = scratch;
    }

    @Override
    public void match(int run, Slots in, Slots out) {
      var mark = scratch.mark();
      Slots outside = scratch.sets.take();
      bins.match(run, bin, bin + 1, in, outside);
      out.set(in);
      if (!outside.isEmpty()) {
        int[] slots = scratch.ints.take();
        int count = outside.list(run, slots, 0);
        for (int i = 0; i < count; i++) {
          long value = bins.value(slots[i], min);
          long within = Long.compareUnsigned(value - min, max - min) <= 0 ? 1 : 0;
          outside.words[Slots.wordOf(slots[i])] &= ~(within << slots[i]);
        }
        out.andNot(outside);
      }
      scratch.release(mark);
    }
  }
}
