package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.runtime.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code terms} aggregation in order of a metric, where no server can tell which keys will be
 * shown. It runs in two parts. The <em>ranking</em> has every key, but only the metrics that are
 * compared. The <em>whole buckets</em> have every sub-aggregation, but only the {@link ShownKeys}.
 */
final class SplitTerms implements Aggregation {
  private static final int RANKING = 0;
  private static final int WHOLE_BUCKETS = 1;

  private final int number;
  private final TermsAggregation terms;
  private final AggPlan ranking;
  private final AggPlan withoutKeys;

  SplitTerms(int number, TermsAggregation terms, AggPlan ranking) {
    this.number = number;
    this.terms = terms;
    this.ranking = ranking;
    withoutKeys = plan(Set.of(), subs());
  }

  int number() {
    return number;
  }

  List<AggPlan> subs() {
    return terms.plan().subs();
  }

  @Override
  public String typeName() {
    return terms.typeName();
  }

  @Override
  public AggPlan plan() {
    return withoutKeys;
  }

  AggPlan plan(Set<String> keys, List<AggPlan> subs) {
    return new AggPlan.Filters(
        List.of(Node.ALL), List.of(ranking, terms.planFor(List.copyOf(keys)).withSubs(subs)));
  }

  List<String> shownKeys(AggPartial result) {
    AggPartial.Terms all = part(result, RANKING);
    return Lists.map(terms.first(all), all.keys()::get);
  }

  /** The sub-aggregations' results, by key. */
  static Map<String, List<AggPartial>> wholeBuckets(@Nullable AggPartial result) {
    AggPartial.Terms whole = part(result, WHOLE_BUCKETS);
    return IntStream.range(0, whole.keys().size())
        .boxed()
        .collect(Collectors.toMap(whole.keys()::get, whole.subs()::get));
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    Map<String, List<AggPartial>> whole = wholeBuckets(result);
    terms.write(
        part(result, RANKING),
        (all, bucket) -> whole.getOrDefault(all.keys().get(bucket), List.of()),
        rendering,
        json);
  }

  private static AggPartial.Terms part(@Nullable AggPartial result, int part) {
    return result instanceof AggPartial.Buckets both && both.counts()[0] > 0
        ? (AggPartial.Terms) both.subs().getFirst().get(part)
        : AggPartial.Terms.NONE;
  }
}
