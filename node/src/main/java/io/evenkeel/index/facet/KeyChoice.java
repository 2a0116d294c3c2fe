package io.evenkeel.index.facet;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.match.SearchBudget;
import io.evenkeel.query.aggs.KeyFilter;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.FacetValue;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies a terms aggregation's {@code missing}, {@code include} and {@code exclude} to its
 * buckets.
 */
final class KeyChoice {
  /** The key of the bucket of those without a value. */
  private static final int MISSING = Integer.MIN_VALUE;

  private final Predicate<FacetValue> wanted;
  private final @Nullable FacetValue missing;
  private final Comparator<FacetValue> order;

  KeyChoice(AggPlan.ChosenTerms plan) {
    wanted = KeyFilter.of(plan.include(), plan.exclude());
    missing = plan.missing() == null ? null : FacetValue.of(plan.missing());
    order =
        plan.terms().numeric()
            ? Comparator.comparingLong(key -> Long.parseLong(key.toString()))
            : Comparator.comparing(FacetValue::utf8, Arrays::compareUnsigned);
  }

  /** The wanted buckets, with that many listings more under the key for those without a value. */
  OrderedBuckets apply(OrderedBuckets all, int lacking, SearchBudget budget) {
    return new Chosen(all, lacking, budget);
  }

  private final class Chosen implements OrderedBuckets {
    private final OrderedBuckets all;
    private final int lacking;
    private final SearchBudget budget;
    private @Nullable FacetValue unplaced;

    Chosen(OrderedBuckets all, int lacking, SearchBudget budget) {
      this.all = all;
      this.lacking = lacking;
      this.budget = budget;
      unplaced = missing != null && lacking > 0 && wanted.test(missing) ? missing : null;
    }

    @Override
    public void forEach(Sink sink) {
      all.forEach(
          (key, count) -> {
            FacetValue value = all.valueOf(key);
            budget.spend(2 + value.utf8().length / Long.BYTES);
            int place = unplaced == null ? 1 : order.compare(unplaced, value);
            unplaced = place > 0 ? unplaced : null;
            if (place < 0) {
              sink.accept(MISSING, lacking);
            }
            if (wanted.test(value)) {
              sink.accept(key, count + (place == 0 ? lacking : 0));
            }
          });
      if (unplaced != null) {
        sink.accept(MISSING, lacking);
      }
    }

    @Override
    public FacetValue valueOf(int key) {
      return key == MISSING ? requireNonNull(missing) : all.valueOf(key);
    }
  }
}
