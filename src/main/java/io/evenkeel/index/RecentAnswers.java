package io.evenkeel.index;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Partial;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Small answers to recent plans, over listings that never change. A plan has one place here, which
 * it takes from whichever had it. Thread-safe.
 */
final class RecentAnswers {
  private static final int PLACES = 1024;
  private static final int MAX_HITS = 40;
  private static final int MAX_BUCKETS = 200;

  private record Answer(int hash, Plan plan, Partial partial) {}

  private final AtomicReferenceArray<@Nullable Answer> places = new AtomicReferenceArray<>(PLACES);

  @Nullable Partial get(Plan plan, int hash) {
    Answer answer = places.get(Math.floorMod(hash, PLACES));
    return answer != null && answer.hash() == hash && answer.plan().equals(plan)
        ? answer.partial()
        : null;
  }

  void put(Plan plan, int hash, Partial partial) {
    int buckets = 0;
    for (AggPartial facet : partial.aggs()) {
      buckets +=
          switch (facet) {
            case AggPartial.Terms t -> t.subs().isEmpty() ? t.counts().length : MAX_BUCKETS;
            case AggPartial.Buckets b -> b.subs().isEmpty() ? b.counts().length : MAX_BUCKETS;
            case AggPartial.Stats _ -> 1;
          };
    }
    if (partial.hits().size() <= MAX_HITS && buckets < MAX_BUCKETS) {
      places.set(Math.floorMod(hash, PLACES), new Answer(hash, plan, partial));
    }
  }
}
