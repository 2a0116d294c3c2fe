package io.evenkeel.index.facet;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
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
  /** In place of a bucket's number, the key for those without a value. */
  private static final int MISSING = -1;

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
  TermBuckets apply(TermBuckets all, int lacking) {
    var kept = new IntArrayList();
    var counts = new IntArrayList();
    FacetValue unplaced = missing != null && lacking > 0 && wanted.test(missing) ? missing : null;
    for (int i = 0; i < all.size(); i++) {
      FacetValue key = all.value(i);
      int place = unplaced == null ? 1 : order.compare(unplaced, key);
      unplaced = place > 0 ? unplaced : null;
      if (place < 0) {
        kept.add(MISSING);
        counts.add(lacking);
      }
      if (wanted.test(key)) {
        kept.add(i);
        counts.add(all.count(i) + (place == 0 ? lacking : 0));
      }
    }
    if (unplaced != null) {
      kept.add(MISSING);
      counts.add(lacking);
    }
    return new TermBuckets(
        kept.buffer,
        counts.buffer,
        kept.size(),
        bucket -> bucket == MISSING ? requireNonNull(missing) : all.value(bucket));
  }
}
