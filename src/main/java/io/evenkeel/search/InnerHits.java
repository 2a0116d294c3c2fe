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
import java.util.Comparator;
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
  private static final int MOST_SPARE_HITS = 1000;

  private final SearchRequest request;
  private final Collapse collapse;
  private final Plan plan;
  private final Plan finder;

  /** How many groups past the page are expanded, to fill gaps that writes make in it. */
  private int spareGroups;

  // The scout's first hits from the page on, whether no group came after them, and whom it named.
  private List<Hit> expected = List.of();
  private boolean last;
  private List<Integer> missing = List.of();

  InnerHits(SearchRequest request, Collapse collapse) {
    this.request = request;
    this.collapse = collapse;
    plan = request.plan();
    finder = collapse.finder(plan).plan();
  }

  Plan scout() {
    return with(List.of(new AggPlan.TopHits(finder.withTopN(finder.topN() + spareGroups), true)));
  }

  Plan expansion(Answer scouted) {
    List<AggPartial> results = scouted.partial().aggs();
    var found =
        results.isEmpty() ? AggPartial.TopHits.NONE : (AggPartial.TopHits) results.getFirst();
    expected = found.from(request.from());
    last = found.hits().size() < finder.topN() + spareGroups;
    missing = scouted.coverage().missing();
    List<AggPlan> aggs = new ArrayList<>(plan.aggs());
    if (!expected.isEmpty()) {
      aggs.add(collapse.expansion(plan, expected));
      if (spareGroups > 0) {
        aggs.add(collapse.finderAmong(plan, expected));
      }
    }
    return with(aggs);
  }

  private Plan with(List<AggPlan> aggs) {
    return new Plan(
        plan.query(), plan.postFilter(), plan.sort(), plan.after(), 0, plan.scored(), aggs);
  }

  /**
   * Reads the expansion's answer, or returns null if its page has groups that the scout did not
   * find. Writes may bring other groups onto the page all the time, so later tries settle for the
   * scout's, unless a server that those lack would go unnamed.
   */
  @Nullable Found read(Answer expanded) {
    Partial all = expanded.partial();
    List<AggPartial> results = all.aggs();
    int own = Math.min(plan.aggs().size(), results.size());
    Found found =
        Found.collapsed(
            request, collapse, new Partial(all.total(), all.hits(), results.subList(0, own)));
    List<SortValue> groups = expected.stream().map(InnerHits::groupOf).toList();
    int size = found.page().size();
    List<Hit> firsts = found.page().stream().filter(hit -> groups.contains(groupOf(hit))).toList();
    if (firsts.size() < size
        && results.size() > own + 1
        && expanded.coverage().missing().containsAll(missing)) {
      // A group that has fallen behind the scout's page would skip those in between.
      Comparator<Hit> order = Hit.order(finder);
      firsts =
          ((AggPartial.TopHits) results.getLast())
              .hits().stream()
                  .filter(hit -> last || order.compare(hit, expected.getLast()) <= 0)
                  .limit(size)
                  .toList();
    }
    if (firsts.size() < size) {
      addSpareGroups();
      return null;
    }
    Map<String, List<AggPartial>> inner = new HashMap<>();
    for (Hit first : firsts) {
      var buckets = (AggPartial.Buckets) results.get(own);
      inner.put(first.id(), buckets.subs().get(groups.indexOf(groupOf(first))));
    }
    return new Found(found.merged(), firsts, found.maxScore(), inner);
  }

  private void addSpareGroups() {
    int hitsPerGroup =
        1 + collapse.innerHits().values().stream().mapToInt(each -> each.plan().topN()).sum();
    spareGroups =
        Math.min(
            2 * spareGroups + request.size() / 4 + 1,
            Math.max(request.size(), MOST_SPARE_HITS / hitsPerGroup));
  }

  private static SortValue groupOf(Hit first) {
    return first.sort().getLast();
  }
}
