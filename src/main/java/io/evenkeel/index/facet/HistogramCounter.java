package io.evenkeel.index.facet;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Rounding;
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

  private final AggPlan.Histogram plan;
  private final LongObjectHashMap<Bar> byKey = new LongObjectHashMap<>();
  private final Rounding.Rounder rounder;

  private HistogramCounter(AggPlan.Histogram plan) {
    this.plan = plan;
    rounder = plan.rounding().rounder();
  }

  /** {@code lacking} matches have no number, and count as having the plan's {@code missing}. */
  static List<Bar> count(AggPlan.Histogram plan, Matches matches, int lacking, Scratch scratch) {
    var counter = new HistogramCounter(plan);
    for (Matches.Part part : matches.parts()) {
      NumberField field = part.segment().numbers(plan.field());
      scratch.budget.spend(part.size());
      for (int i = 0; field != null && i < part.size(); i++) {
        counter.add(field, part.slots()[i], scratch);
      }
    }
    Bar ofMissing = plan.missing() == null || lacking == 0 ? null : counter.barOf(plan.missing());
    if (ofMissing != null) {
      ofMissing.count += lacking;
    }
    return List.of(counter.byKey.values().toArray(Bar.class));
  }

  private void add(NumberField field, int slot, Scratch scratch) {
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
      bar = new Bar(key, number);
      byKey.put(key, bar);
      AggPlan.checkBuckets(byKey.size());
    }
    bar.min = Math.min(bar.min, number);
    bar.max = Math.max(bar.max, number);
    return bar;
  }
}
