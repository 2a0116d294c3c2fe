package io.evenkeel.index.facet;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.SmallFacet;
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

  private RangeCounter(List<AggPlan.Range> ranges, int[] counts, Scratch scratch) {
    this.scratch = scratch;
    this.counts = counts;
    mins = new long[counts.length];
    maxes = new long[counts.length];
    for (int i = 0; i < counts.length; i++) {
      mins[i] = ranges.get(i).min();
      maxes[i] = ranges.get(i).max();
    }
  }

  static int[] count(AggPlan.Ranges plan, Matches matches, JointCounter joint, Scratch scratch) {
    int[] counts = new int[plan.ranges().size()];
    var key = new SmallFacet.Key(plan.field(), plan.ranges());
    for (Matches.Part part : counts.length == 0 ? List.<Matches.Part>of() : matches.parts()) {
      KnownCounts known = part.known(key);
      KnownCounts.Tally all = known == null ? null : known.find(key);
      if (all != null) {
        add(all.counts(), 1, counts);
        add(count(key, part.unmatched(), joint, scratch), -1, counts);
        continue;
      }
      int[] own = count(key, part, joint, scratch);
      add(own, 1, counts);
      if (known != null) {
        add(count(key, part.unmatched(), joint, scratch), 1, own);
        known.add(new KnownCounts.Tally(key, new int[0], own));
      }
    }
    return counts;
  }

  private static void add(int[] more, int step, int[] counts) {
    for (int i = 0; i < counts.length; i++) {
      counts[i] += step * more[i];
    }
  }

  private static int[] count(
      SmallFacet.Key key, Matches.Part part, JointCounter joint, Scratch scratch) {
    int[] counts = new int[key.ranges().size()];
    var small = part.size() == 0 ? null : joint.count(part, key.field(), key.ranges());
    NumberField field = part.segment().numbers(key.field());
    if (small != null) {
      small.facet().addToRanges(small.byCode(), counts);
    } else if (field != null && part.size() > 0) {
      new RangeCounter(key.ranges(), counts, scratch).add(field, part);
    }
    return counts;
  }

  private void add(NumberField field, Matches.Part part) {
    Bins bins = field.bins();
    if (bins != null && part.isMostOfSegment()) {
      addSegment(bins);
      addByBins(bins, part.others().slots(), part.others().size(), -1);
    } else if (bins != null && part.size() > MATCHES_WORTH_BINS) {
      addByBins(bins, part.slots(), part.size(), 1);
    } else {
      addByValues(field, part.slots(), part.size());
    }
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
