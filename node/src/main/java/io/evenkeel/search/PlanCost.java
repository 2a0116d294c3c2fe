package io.evenkeel.search;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import java.util.List;

/**
 * Guesses which plans may take long. A frame is as slow as all its plans together, so those travel
 * in small frames of their own and run on other threads. A wrong guess costs only time: a server
 * hands back a plan that proves costly for its many matches.
 */
public final class PlanCost {
  static final int MAX_CHEAP_HITS = 200;
  private static final int MAX_CHEAP_LEAVES = 64;

  private static final int MAX_CHEAP_BUCKETS = 1000;
  private static final int COSTLY = MAX_CHEAP_LEAVES + 1;

  private PlanCost() {}

  public static boolean isCostly(Plan plan) {
    Node postFilter = plan.postFilter();
    long leaves = leaves(plan.query()) + (postFilter == null ? 0 : leaves(postFilter));
    return plan.topN() > MAX_CHEAP_HITS
        || leaves + weight(plan.aggs()) > MAX_CHEAP_LEAVES
        || isCostly(plan.sort());
  }

  /** Whether its answer may take long to write, which its query has no part in. */
  public static boolean hasLargeAnswer(Plan plan) {
    return plan.topN() > MAX_CHEAP_HITS || weight(plan.aggs()) > MAX_CHEAP_LEAVES;
  }

  private static boolean isCostly(List<SortKey> sort) {
    for (SortKey key : sort) {
      if (key instanceof SortKey.Keyword
          || key instanceof SortKey.Distances
          || key instanceof SortKey.OnPlane
          || key instanceof SortKey.Scripted
          || key instanceof SortKey.Nested) {
        return true;
      }
    }
    return !sort.isEmpty() && sort.getFirst() instanceof SortKey.Id;
  }

  /** Buckets that nest multiply the work. */
  private static long weight(List<AggPlan> aggs) {
    long sum = 0;
    for (AggPlan agg : aggs) {
      sum +=
          switch (agg) {
            case AggPlan.Terms terms when !terms.numeric() && terms.limit() <= MAX_CHEAP_BUCKETS ->
                terms.subs().isEmpty() ? 1 : COSTLY;
            case AggPlan.Ranges ranges -> 1 + ranges.ranges().size() * weight(ranges.subs());
            case AggPlan.Filters filters ->
                leaves(filters.filters()) + filters.filters().size() * weight(filters.subs());
            case AggPlan.Stats _ -> 1;
            case AggPlan.TopHits hits when hits.plan().equals(hits.plan().forBestScore()) ->
                leaves(hits.plan().query());
            case AggPlan.TopHits hits
                when hits.collapsed() && hits.plan().topN() <= MAX_CHEAP_HITS ->
                isCostly(hits.plan().sort().subList(0, hits.plan().sort().size() - 1))
                    ? COSTLY
                    : leaves(hits.plan().query());
            default -> COSTLY;
          };
    }
    return Math.min(sum, COSTLY);
  }

  private static long leaves(Node node) {
    return switch (node) {
      case Node.Bool bool ->
          leaves(bool.must())
              + leaves(bool.should())
              + leaves(bool.filter())
              + leaves(bool.mustNot());
      case Node.DisMax disMax -> leaves(disMax.choices());
      case Node.Constant constant -> leaves(constant.filter());
      case Node.MinScore least -> leaves(least.query());
      case Node.Nested nested when nested.mode() == Node.Nested.Mode.NONE ->
          1 + leaves(nested.query());
      // A set's members are looked up but never scored.
      case Node.TermSet set -> Math.ceilDiv(set.texts().size(), 2);
      case Node.NumberSet set -> Math.ceilDiv(set.values().size(), 2);
      case Node.Phrase phrase when phrase.slop() == 0 -> phrase.words().size();
      case Node.All _,
          Node.None _,
          Node.Term _,
          Node.Synonyms _,
          Node.NumberRange _,
          Node.Exists _,
          Node.Distance _,
          Node.Box _ ->
          1;
      default -> COSTLY;
    };
  }

  private static long leaves(List<Node> nodes) {
    long sum = 0;
    for (int i = 0; i < nodes.size(); i++) {
      sum += leaves(nodes.get(i));
    }
    return sum;
  }
}
