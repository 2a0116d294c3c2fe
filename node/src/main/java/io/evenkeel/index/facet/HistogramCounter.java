package io.evenkeel.index.facet;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Rounding;
import io.evenkeel.runtime.ApiException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts matches by rounded value. */
final class HistogramCounter {
  /** A bucket that is not empty. */
  static final class Bar {
    private final long key;
    private long min;
    private long max;
    private int count;

    private Bar(long key, long number) {
      this.key = key;
      min = number;
      max = number;
    }

    long key() {
      return key;
    }

    int count() {
      return count;
    }

    /** The matches that have a number in this range are the bucket's. */
    AggPlan.Range numbers() {
      return new AggPlan.Range(min, max);
    }
  }

  /** Rounding the ends of every bin costs as much as counting so many matches one by one. */
  private static final int MATCHES_WORTH_BINS = 1_000;

  private static final long BYTES_PER_BAR = 72;

  private final AggPlan.Histogram plan;
  private final Scratch scratch;
  private final LongObjectHashMap<Bar> byKey = new LongObjectHashMap<>();
  private final Rounding.Rounder rounder;

  private HistogramCounter(AggPlan.Histogram plan, Scratch scratch) {
    this.scratch = scratch;
    this.plan = plan;
    rounder = plan.rounding().rounder();
  }

  /** {@code lacking} matches have no number, and count as having the plan's {@code missing}. */
  static List<Bar> count(AggPlan.Histogram plan, Matches matches, int lacking, Scratch scratch) {
    var counter = new HistogramCounter(plan, scratch);
    for (Matches.Part part : matches.parts()) {
      NumberField field = part.segment().numbers(plan.field());
      scratch.budget.spend(part.size());
      Bins bins = field == null ? null : field.bins();
      if (bins != null && part.size() > MATCHES_WORTH_BINS) {
        counter.addByBins(bins, part);
        continue;
      }
      for (int i = 0; field != null && i < part.size(); i++) {
        counter.add(field, part.slots()[i]);
      }
    }
    Bar ofMissing = plan.missing() == null || lacking == 0 ? null : counter.barOf(plan.missing());
    if (ofMissing != null) {
      ofMissing.count += lacking;
    }
    scratch.hold(-BYTES_PER_BAR * counter.byKey.size());
    return List.of(counter.byKey.values().toArray(Bar.class));
  }

  /** A fine bin whose ends have one key is in that key's bucket, all of it. */
  private void addByBins(Bins bins, Matches.Part part) {
    Cuts fine = bins.fine();
    var counted = new FineBins(bins);
    for (int bin = 0; bin < fine.size(); bin++) {
      counted.splitIf(!haveOneKey(fine.low(bin), fine.high(bin)), bin);
    }
    counted.add(part.slots(), part.size(), number -> add(number, 1), scratch);
    for (int bin = 0; bin < fine.size(); bin++) {
      if (counted.unread(bin) > 0) {
        add(fine.low(bin), counted.unread(bin));
        add(fine.high(bin), 0);
      }
    }
  }

  private boolean haveOneKey(long low, long high) {
    try {
      return rounder.keyOf(low) == rounder.keyOf(high);
    } catch (ApiException _) {
      return false; // A number that cannot be rounded fails the search only if a match has it.
    }
  }

  private void add(long number, int matches) {
    Bar bar = barOf(number);
    if (bar != null) {
      bar.count += matches;
    }
  }

  private void add(NumberField field, int slot) {
    Bar previous = null;
    for (int index = field.start(slot), end = field.end(slot); index < end; index++) {
      scratch.budget.spend(1);
      // Values ascend, so a listing's values in one bucket come together.
      Bar bar = barOf(field.value(index));
      if (bar != null && bar != previous) {
        bar.count++;
      }
      previous = bar;
    }
  }

  /** Null if the number's key is not wanted. */
  private @Nullable Bar barOf(long number) {
    long key = rounder.keyOf(number);
    if (!plan.keys().has(key)) {
      return null;
    }
    Bar bar = byKey.get(key);
    if (bar == null) {
      scratch.hold(BYTES_PER_BAR);
      bar = new Bar(key, number);
      byKey.put(key, bar);
      AggPlan.checkBuckets(byKey.size());
    }
    bar.min = Math.min(bar.min, number);
    bar.max = Math.max(bar.max, number);
    return bar;
  }
}
