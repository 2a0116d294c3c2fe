package io.evenkeel.index.facet;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.AggPlan;
import java.util.Arrays;
import java.util.List;

/** Counts matches by range: by their bins, and by their values only in bins that a range splits. */
final class RangeCounter {
  private final long[] mins;
  private final long[] maxes;
  private final int[] counts;

  private RangeCounter(List<AggPlan.Range> ranges) {
    counts = new int[ranges.size()];
    mins = new long[counts.length];
    maxes = new long[counts.length];
    for (int i = 0; i < counts.length; i++) {
      mins[i] = ranges.get(i).min();
      maxes[i] = ranges.get(i).max();
    }
  }

  static int[] count(AggPlan.Ranges plan, Matches matches, Scratch scratch) {
    var counter = new RangeCounter(plan.ranges());
    for (Matches.Part part : matches.parts()) {
      NumberField field = part.segment().numbers(plan.field());
      Bins bins = field == null ? null : field.bins();
      if (bins != null && part.to() - part.from() > Bins.MOST) {
        counter.countByBins(bins, matches.slots(), part, scratch);
      } else if (field != null) {
        counter.countByValues(field, matches.slots(), part, scratch);
      }
    }
    return counter.counts;
  }

  private void countByValues(NumberField field, int[] slots, Matches.Part part, Scratch scratch) {
    for (int i = part.from(); i < part.to(); i++) {
      int start = field.start(slots[i]);
      for (int index = start, end = field.end(slots[i]); index < end; index++) {
        // Values ascend, so a range has counted the listing already if it has the one before.
        add(field.value(index), 1, index > start, index > start ? field.value(index - 1) : 0);
      }
      scratch.budget.spend(counts.length / Long.SIZE);
    }
  }

  private void add(long value, int listings, boolean hasEarlier, long earlier) {
    for (int range = 0; range < counts.length; range++) {
      int within = (value >= mins[range] ? 1 : 0) & (value <= maxes[range] ? 1 : 0);
      counts[range] += hasEarlier && earlier >= mins[range] ? 0 : within * listings;
    }
  }

  private void countByBins(Bins bins, int[] slots, Matches.Part part, Scratch scratch) {
    long split = 0;
    for (int range = 0; range < counts.length; range++) {
      int first = bins.firstReaching(mins[range]);
      int last = bins.firstAbove(maxes[range]) - 1;
      split |= first < bins.size() && bins.low(first) < mins[range] ? 1L << first : 0;
      split |= last >= 0 && bins.high(last) > maxes[range] ? 1L << last : 0;
    }
    int mark = scratch.ints.mark();
    int[] byBin = scratch.ints.take();
    int[] doubtful = scratch.ints.take();
    Arrays.fill(byBin, 0, Bins.MOST + 1, 0);
    for (int from = part.from(); from < part.to(); from += Slots.RUN) {
      int to = Math.min(part.to(), from + Slots.RUN);
      int listed = bins.count(slots, from, to, byBin, split, doubtful);
      for (int i = 0; i < listed; i++) {
        add(bins.value(doubtful[i], 0), 1, false, 0);
      }
      scratch.budget.spend(listed * counts.length / Long.SIZE);
    }
    for (int bin = 0; bin < bins.size(); bin++) {
      if ((split >>> bin & 1) == 0) {
        add(bins.low(bin), byBin[bin], false, 0);
      }
    }
    scratch.ints.release(mark);
  }
}
