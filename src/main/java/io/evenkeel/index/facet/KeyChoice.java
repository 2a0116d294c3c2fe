package io.evenkeel.index.facet;

import io.evenkeel.query.lucene.Patterns;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.FacetValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Applies a terms aggregation's {@code missing}, {@code include} and {@code exclude} to its
 * buckets.
 */
final class KeyChoice {
  private record Bucket(FacetValue key, int count) {}

  private final Predicate<FacetValue> wanted;
  private final @Nullable FacetValue missing;
  private final Comparator<Bucket> order;

  KeyChoice(AggPlan.ChosenTerms plan) {
    wanted = has(plan.include(), true).and(has(plan.exclude(), false).negate());
    missing = plan.missing() == null ? null : FacetValue.of(plan.missing());
    order =
        plan.terms().numeric()
            ? Comparator.comparingLong(bucket -> Long.parseLong(bucket.key().toString()))
            : Comparator.comparing(bucket -> bucket.key().utf8(), Arrays::compareUnsigned);
  }

  private static Predicate<FacetValue> has(AggPlan.@Nullable Keys keys, boolean ifAbsent) {
    if (keys == null) {
      return _ -> ifAbsent;
    } else if (keys.pattern() == null) {
      return keys.listed().stream().map(FacetValue::of).collect(Collectors.toSet())::contains;
    }
    ByteRunAutomaton pattern = Patterns.regularExpression(keys.pattern());
    return key -> pattern.run(key.utf8(), 0, key.utf8().length);
  }

  /** The wanted buckets, with that many listings more under the key for those without a value. */
  TermBuckets apply(TermBuckets all, int lacking) {
    List<Bucket> kept = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      if (wanted.test(all.value(i))) {
        kept.add(new Bucket(all.value(i), all.count(i)));
      }
    }
    if (missing != null && lacking > 0 && wanted.test(missing)) {
      int found = Collections.binarySearch(kept, new Bucket(missing, 0), order);
      int before = found < 0 ? 0 : kept.remove(found).count();
      kept.add(found < 0 ? -1 - found : found, new Bucket(missing, before + lacking));
    }
    return new TermBuckets(
        IntStream.range(0, kept.size()).toArray(),
        kept.stream().mapToInt(Bucket::count).toArray(),
        kept.size(),
        index -> kept.get(index).key());
  }
}
