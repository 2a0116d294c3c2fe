package io.evenkeel.query.aggs;

import io.evenkeel.query.parse.Preliminaries;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.runtime.Lists;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The keys that a search's {@link SplitTerms} show, each in all its enclosing buckets together. One
 * search finds them, and the next makes their whole buckets. Split aggregations are numbered in the
 * order in which they are read. It does not change once the search is parsed.
 */
final class ShownKeys {
  private final IdentityHashMap<AggPlan, TermsAggregation> plain = new IdentityHashMap<>();
  private final IdentityHashMap<AggPlan, SplitTerms> splits = new IdentityHashMap<>();
  private Map<Integer, Set<String>> known;

  ShownKeys(Map<Integer, Set<String>> known) {
    this.known = known;
  }

  /** Notes the aggregation, and returns it split if that saves buckets. */
  Aggregation add(TermsAggregation terms) {
    AggPlan ranking = terms.ranking();
    if (ranking == null) {
      plain.put(terms.plan(), terms);
      return terms;
    }
    var split = new SplitTerms(splits.size(), terms, ranking);
    splits.put(split.plan(), split);
    return split;
  }

  /** One within another is ranked only in the other's whole buckets, so it takes a search more. */
  void findFirst(Preliminaries preliminaries, Node query, List<AggPlan> all) {
    List<AggPlan> plans = all.stream().filter(plan -> levels(List.of(plan)) > 0).toList();
    for (int left = levels(plans); left > 0; left--) {
      known =
          preliminaries.run(
              new Plan(Nodes.unscored(query), null, List.of(), List.of(), 0, false, putIn(plans)),
              found -> shown(plans, found.aggs()));
    }
  }

  private int levels(List<AggPlan> plans) {
    return plans.stream()
        .mapToInt(plan -> levels(plan.subs()) + (splits.containsKey(plan) ? 1 : 0))
        .max()
        .orElse(0);
  }

  /** The plans, with whole buckets for the keys that are known. */
  List<AggPlan> putIn(List<AggPlan> plans) {
    return Lists.map(
        plans,
        plan -> {
          SplitTerms split = splits.get(plan);
          return split == null
              ? plan.withSubs(putIn(plan.subs()))
              : split.plan(knownOf(split.number()), putIn(split.subs()));
        });
  }

  /** All the keys to show, if the results lack the whole bucket of any. */
  Optional<Map<Integer, Set<String>>> wanted(List<AggPlan> plans, List<AggPartial> results) {
    Map<Integer, Set<String>> shown = shown(plans, results);
    return shown.entrySet().stream()
            .allMatch(each -> knownOf(each.getKey()).containsAll(each.getValue()))
        ? Optional.empty()
        : Optional.of(shown);
  }

  private Set<String> knownOf(int number) {
    return known.getOrDefault(number, Set.of());
  }

  private Map<Integer, Set<String>> shown(List<AggPlan> plans, List<AggPartial> results) {
    Map<Integer, Set<String>> shown = new HashMap<>();
    collect(plans, results, shown);
    return shown;
  }

  private void collect(
      List<AggPlan> plans, List<AggPartial> results, Map<Integer, Set<String>> shown) {
    for (int i = 0; i < Math.min(plans.size(), results.size()); i++) {
      AggPlan plan = plans.get(i);
      AggPartial result = results.get(i);
      SplitTerms split = splits.get(plan);
      if (split != null) {
        Map<String, List<AggPartial>> whole = SplitTerms.wholeBuckets(result);
        for (String key : split.shownKeys(result)) {
          shown.computeIfAbsent(split.number(), _ -> new TreeSet<>()).add(key);
          collect(split.subs(), whole.getOrDefault(key, List.of()), shown);
        }
      } else if (!plan.subs().isEmpty()) {
        shownBuckets(plan, result).forEach(within -> collect(plan.subs(), within, shown));
      }
    }
  }

  private List<List<AggPartial>> shownBuckets(AggPlan plan, AggPartial result) {
    TermsAggregation cut = plain.get(plan);
    return switch (result) {
      case AggPartial.Terms terms ->
          cut == null ? terms.subs() : Lists.map(cut.first(terms), terms.subs()::get);
      case AggPartial.Buckets buckets -> buckets.subs();
      case AggPartial.Summary _ -> List.of();
    };
  }
}
