package io.evenkeel.search;

import io.evenkeel.fanout.Answer;
import io.evenkeel.query.Collapse;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans a collapsed search with {@code inner_hits}, which takes two fan-outs. The <em>scout</em>
 * finds the page's groups. The <em>expansion</em> is the whole search, with those groups' inner
 * hits, and only its answer is shown. Used by one thread at a time.
 */
final class InnerHits {

  private final SearchRequest request;
  private final Collapse collapse;
  private final Plan plan;

  /** The first hits of the scout's page. */
  private List<Hit> expected = List.of();

  InnerHits(SearchRequest request, Collapse collapse) {
    this.request = request;
    this.collapse = collapse;
    plan = request.plan();
  }

  Plan scout() {
    return with(List.of(collapse.finder(plan)));
  }

  Plan expansion(Answer scouted) {
    List<AggPartial> results = scouted.partial().aggs();
    var found =
        results.isEmpty() ? AggPartial.TopHits.NONE : (AggPartial.TopHits) results.getFirst();
    expected = found.from(request.from());

    List<AggPlan> aggs = new ArrayList<>(plan.aggs());
    if (!expected.isEmpty()) {
      aggs.add(collapse.expansion(plan, expected));
    }
    return with(aggs);
  }

  private Plan with(List<AggPlan> aggs) {
    return new Plan(
        plan.query(), plan.postFilter(), plan.sort(), plan.after(), 0, plan.scored(), aggs);
  }

  /**
   * Reads the expansion's answer, or returns null if its page has groups that the scout did not
   * find.
   */
  @Nullable Found read(Answer expanded) {
    Partial all = expanded.partial();
    List<AggPartial> results = all.aggs();
    int own = Math.min(plan.aggs().size(), results.size());
    Found found =
        Found.collapsed(
            request, collapse, new Partial(all.total(), all.hits(), results.subList(0, own)));
    List<SortValue> groups = expected.stream().map(InnerHits::groupOf).toList();
    List<Hit> firsts = found.page();
    if (!firsts.stream().map(InnerHits::groupOf).allMatch(groups::contains)) {
      return null;
    }
    Map<String, List<AggPartial>> inner = new HashMap<>();
    for (Hit first : firsts) {
      var buckets = (AggPartial.Buckets) results.get(own);
      inner.put(first.id(), buckets.subs().get(groups.indexOf(groupOf(first))));
    }
    return new Found(found.merged(), firsts, found.maxScore(), inner);
  }

  private static SortValue groupOf(Hit first) {
    return first.sort().getLast();
  }
}
