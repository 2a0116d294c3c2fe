package io.evenkeel.query.parse;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.query.result.AggPartial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;

/** How many listings have a field, and how many have each of some terms in it. */
public record TermFrequencies(long listings, Map<String, Long> byTerm) {
  /**
   * Counts each field's terms in one preliminary search, since the statistics lack new words. A
   * scroll reads the statistics that its id holds, so that its pages agree.
   */
  public static Map<String, TermFrequencies> of(
      ParseContext context, SortedMap<String, Set<String>> terms) {
    Map<String, TermFrequencies> counts = new HashMap<>();
    if (context.circumstances().purpose() == Circumstances.Purpose.SCROLL) {
      terms.forEach((field, own) -> counts.put(field, estimated(context.statistics(), field, own)));
      return counts;
    }
    AggPlan.checkBuckets(terms.values().stream().mapToLong(Set::size).sum());
    List<AggPlan> plans = new ArrayList<>();
    terms.forEach((field, own) -> plans.add(plan(field, own, context.schema().nestedAbove(field))));
    var results = context.preliminaries().aggregate(plans).iterator();
    terms.forEach(
        (field, own) ->
            counts.put(
                field,
                results.hasNext()
                    ? read(results.next(), own, !context.schema().nestedAbove(field).isEmpty())
                    : new TermFrequencies(0, Map.of())));
    return counts;
  }

  public long having(String term) {
    return byTerm.getOrDefault(term, 0L);
  }

  private static TermFrequencies estimated(
      TermStatistics statistics, String field, Set<String> terms) {
    Map<String, Long> byTerm = new HashMap<>();
    terms.stream()
        .filter(term -> statistics.mayExist(field, term))
        .forEach(term -> byTerm.put(term, statistics.docFreq(field, term)));
    return new TermFrequencies(statistics.docCount(field), byTerm);
  }

  private static AggPlan plan(String field, Set<String> terms, List<String> nestedAbove) {
    List<Node> filters = new ArrayList<>(List.of(new Node.Exists(field)));
    terms.forEach(term -> filters.add(Nodes.termSet(field, List.of(term))));
    var each = new AggPlan.Filters(filters, List.of());
    return nestedAbove.isEmpty() ? each : new AggPlan.Nested(nestedAbove, List.of(each));
  }

  private static TermFrequencies read(AggPartial result, Set<String> terms, boolean nested) {
    var buckets = (AggPartial.Buckets) result;
    if (nested) {
      List<AggPartial> inner = buckets.subs().getFirst();
      return inner.isEmpty()
          ? new TermFrequencies(0, Map.of())
          : read(inner.getFirst(), terms, false);
    }
    Map<String, Long> byTerm = new HashMap<>();
    int bucket = 1;
    for (String term : terms) {
      byTerm.put(term, buckets.counts()[bucket++]);
    }
    return new TermFrequencies(buckets.counts()[0], byTerm);
  }
}
