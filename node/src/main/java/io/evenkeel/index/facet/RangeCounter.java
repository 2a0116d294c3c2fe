package io.evenkeel.index.facet;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.query.plan.AggPlan;
import java.util.List;

/** Counts matches by range: by their bins, and by their values only in bins that a range splits. */
final class RangeCounter {
  /** Fewer matches are quicker counted by their values. */
  private static final int MATCHES_WORTH_BINS = 48;

  private final long[] mins;
  private final long[] maxes;
  private final int[] counts;
  private final Scratch scratch;

  private RangeCounter(List<AggPlan.Range> ranges, Scratch scratch) {
    this.scratch = scratch;
    counts = new int[ranges.size()];
    mins = new long[counts.length];
    maxes = new long[counts.length];
    for (int i = 0; i < counts.length; i++) {
      mins[i] = ranges.get(i).min();
      maxes[i] = ranges.get(i).max();
    }
  }

  static int[] count(AggPlan.Ranges plan, Matches matches, JointCounter joint, Scratch scratch) {
    var counter = new RangeCounter(plan.ranges(), scratch);
    for (Matches.Part part : matches.parts()) {
      var small = plan.ranges().isEmpty() ? null : joint.count(part, plan.field(), plan.ranges());
      if (small != null) {
        small.facet().addToRanges(small.byCode(), counter.counts);
        continue;
      }
      NumberField field = part.segment().numbers(plan.field());
      Bins bins = field == null ? null : field.bins();
      if (bins != null && part.isMostOfSegment()) {
        counter.addSegment(bins);
        counter.addByBins(bins, part.others().slots(), part.others().size(), -1);
      } else if (bins != null && part.size() > MATCHES_WORTH_BINS) {
        counter.addByBins(bins, part.slots(), part.size(), 1);
      } else if (field != null) {
        counter.addByValues(field, part.slots(), part.size());
      }
    }
    return counter.counts;
  }

  private void addSegment(Bins bins) {
    for (int range = 0; range < counts.length; range++) {
      int lower = mins[range] == Long.MIN_VALUE ? 0 : bins.countAtMost(mins[range] - 1);
      counts[range] += Math.max(0, bins.countAtMost(maxes[range]) - lower);
    }
  }

  private void addByValues(NumberField field, int[] slots, int count) {
    Bins bins = field.bins();
    if (bins != null) {
      bins.values(slots, count, 0, scratch.longs); // This brings them into the cache together.
    }
    for (int i = 0; i < count; i++) {
      int start = field.start(slots[i]);
      for (int index = start, end = field.end(slots[i]); index < end; index++) {
        scratch.budget.spend(1 + counts.length / Long.SIZE);
        add(field.value(index), 1);
        if (index > start) {
          takeBackShared(field.value(index - 1), field.value(index));
        }
      }
    }
  }

  private void add(long value, int step) {
    for (int range = 0; range < counts.length; range++) {
      counts[range] +=
          step & ~(Cuts.isBelow(value, mins[range]) | Cuts.isBelow(maxes[range], value));
    }
  }

  /** A listing counts once in a range that has two of its values. */
  private void takeBackShared(long lower, long higher) {
    for (int range = 0; range < counts.length; range++) {
      counts[range] -= lower >= mins[range] && higher <= maxes[range] ? 1 : 0;
    }
  }

  private void addByBins(Bins bins, int[] slots, int count, int step) {
    Cuts fine = bins.fine();
    var counted = new FineBins(bins);
    int[] bounds = new int[2 * counts.length];
    for (int range = 0; range < counts.length; range++) {
      int first = fine.firstReaching(mins[range]);
      int end = fine.firstAbove(maxes[range]);
      bounds[2 * range] = first;
      bounds[2 * range + 1] = end;
      if (first < end) {
        counted.splitIf(fine.low(first) < mins[range], first);
        counted.splitIf(fine.high(end - 1) > maxes[range], end - 1);
      }
    }
    counted.add(
        slots,
        count,
        value -> {
          scratch.budget.spend(counts.length / Long.SIZE);
          add(value, step);
        },
        scratch);
    for (int range = 0; range < counts.length; range++) {
      for (int bin = bounds[2 * range]; bin < bounds[2 * range + 1]; bin++) {
        counts[range] += step * counted.unread(bin);
      }
    }
  }
}
