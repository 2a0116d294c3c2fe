package io.evenkeel.fanout;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import java.util.List;

/**
 * Guesses which plans may take long. A frame is as slow as all its plans together, so those travel
 * in small frames of their own and run on other threads. A wrong guess costs only time.
 */
final class PlanCost {
  private static final int MAX_CHEAP_HITS = 200;
  private static final int MAX_CHEAP_LEAVES = 64;

  private PlanCost() {}

  static boolean isCostly(Plan plan) {
    Node postFilter = plan.postFilter();
    long leaves = leaves(plan.query()) + (postFilter == null ? 0 : leaves(postFilter));
    return plan.topN() > MAX_CHEAP_HITS
        || leaves + plan.aggs().size() > MAX_CHEAP_LEAVES
        || isLeftToLucene(plan);
  }

  private static boolean isLeftToLucene(Plan plan) {
    List<SortKey> sort = plan.sort();
    return (!sort.isEmpty() && sort.getFirst() instanceof SortKey.Id)
        || sort.stream().anyMatch(SortKey.Keyword.class::isInstance)
        || plan.aggs().stream().anyMatch(agg -> agg instanceof AggPlan.Terms t && t.numeric());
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
      case Node.TermSet set -> set.texts().size();
      case Node.NumberSet set -> set.values().size();
      case Node.Phrase _,
          Node.PhrasePrefix _,
          Node.AnyPhrase _,
          Node.Wildcard _,
          Node.Fuzzy _,
          Node.Prefix _,
          Node.TermRange _,
          Node.FunctionScore _ ->
          MAX_CHEAP_LEAVES + 1;
      default -> 1;
    };
  }

  private static long leaves(List<Node> nodes) {
    long sum = 0;
    for (Node node : nodes) {
      sum += leaves(node);
    }
    return sum;
  }
}
