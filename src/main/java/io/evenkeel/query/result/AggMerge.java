package io.evenkeel.query.result;

import com.carrotsearch.hppc.ObjectIntHashMap;
import io.evenkeel.query.plan.AggPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;

/** Adds up aggregation results. It drops no bucket, which keeps merging associative. */
final class AggMerge {
  private AggMerge() {}

  /** Merges lists that each hold one result per plan. */
  static List<AggPartial> all(List<AggPlan> plans, List<List<AggPartial>> parts) {
    if (parts.size() <= 1) {
      return parts.isEmpty() ? List.of() : parts.getFirst();
    }
    List<AggPartial> merged = new ArrayList<>(plans.size());
    for (int i = 0; i < plans.size(); i++) {
      List<AggPartial> column = new ArrayList<>(parts.size());
      for (List<AggPartial> part : parts) {
        column.add(part.get(i));
      }
      merged.add(one(plans.get(i), column));
    }
    return merged;
  }

  private static AggPartial one(AggPlan plan, List<AggPartial> parts) {
    return switch (parts.getFirst()) {
      case AggPartial.Terms _ -> terms(plan.subs(), parts);
      case AggPartial.Buckets first -> buckets(first.counts().length, plan.subs(), parts);
      case AggPartial.Summary _ ->
          parts.stream()
              .map(AggPartial.Summary.class::cast)
              .reduce(AggPartial.Summary::plus)
              .orElseThrow();
    };
  }

  private static AggPartial buckets(int size, List<AggPlan> subPlans, List<AggPartial> parts) {
    var sums = new Sums(size, subPlans);
    for (AggPartial part : parts) {
      var buckets = (AggPartial.Buckets) part;
      for (int i = 0; i < size; i++) {
        sums.add(i, buckets.counts(), buckets.subs(), i);
      }
    }
    return new AggPartial.Buckets(sums.counts, sums.subs(size));
  }

  private static AggPartial terms(List<AggPlan> subPlans, List<AggPartial> parts) {
    int expected = ((AggPartial.Terms) parts.getFirst()).keys().size() * Math.min(parts.size(), 4);
    var slots = new ObjectIntHashMap<String>(expected);
    List<String> keys = new ArrayList<>(expected);
    var sums = new Sums(expected, subPlans);
    long otherCount = 0;
    long errorBound = 0;
    for (AggPartial part : parts) {
      var terms = (AggPartial.Terms) part;
      otherCount += terms.otherCount();
      errorBound += terms.errorBound();
      for (int i = 0; i < terms.keys().size(); i++) {
        String key = terms.keys().get(i);
        int slot = slots.getOrDefault(key, keys.size());
        if (slot == keys.size()) {
          slots.put(key, slot);
          keys.add(key);
        }
        sums.add(slot, terms.counts(), terms.subs(), i);
      }
    }
    long[] counts = Arrays.copyOf(sums.counts, keys.size());
    return new AggPartial.Terms(keys, counts, sums.subs(keys.size()), otherCount, errorBound);
  }

  /** The counts and sub-results gathered so far, by bucket. */
  private static final class Sums {
    private final List<AggPlan> subPlans;
    private final Map<Integer, List<List<AggPartial>>> subParts = new HashMap<>();
    private long[] counts;

    Sums(int size, List<AggPlan> subPlans) {
      this.counts = new long[size];
      this.subPlans = subPlans;
    }

    void add(int slot, long[] partCounts, List<List<AggPartial>> partSubs, int index) {
      if (slot == counts.length) {
        counts = ArrayUtil.grow(counts);
      }
      counts[slot] += partCounts[index];
      if (!partSubs.isEmpty() && !partSubs.get(index).isEmpty()) {
        subParts.computeIfAbsent(slot, _ -> new ArrayList<>()).add(partSubs.get(index));
      }
    }

    List<List<AggPartial>> subs(int size) {
      if (subPlans.isEmpty()) {
        return List.of();
      }
      return IntStream.range(0, size)
          .mapToObj(slot -> all(subPlans, subParts.getOrDefault(slot, List.of())))
          .toList();
    }
  }
}
