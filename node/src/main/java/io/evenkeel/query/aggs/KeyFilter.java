package io.evenkeel.query.aggs;

import io.evenkeel.query.lucene.Patterns;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.FacetValue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/** The keys that a terms aggregation's {@code include} and {@code exclude} leave. */
public final class KeyFilter {
  private KeyFilter() {}

  public static Predicate<FacetValue> of(
      AggPlan.@Nullable Keys include, AggPlan.@Nullable Keys exclude) {
    return has(include, true).and(has(exclude, false).negate());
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
}
