package io.evenkeel.search;

import io.evenkeel.query.Collapse;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import java.util.List;
import java.util.Map;

/**
 * What the indexes gave for one search, before any listing is fetched.
 *
 * @param merged the total and the request's own aggregations
 * @param ofGroups by the id of a collapsed hit, a result for each of its lists of inner hits
 */
record Found(
    Partial merged, List<Hit> page, float maxScore, Map<String, List<AggPartial>> ofGroups) {
  static Found plain(SearchRequest request, Partial merged) {
    boolean byPosition =
        request.plan().postFilter() instanceof Node.Pinned pinned && pinned.byPosition();
    List<Hit> hits = byPosition ? Hit.onePerListing(merged.hits()) : merged.hits();
    int end = Math.min(request.from() + request.size(), hits.size());
    float maxScore = request.bestScore(merged);
    for (Hit hit : hits.subList(0, end)) {
      maxScore = hit.isVacancy() ? maxScore : Hit.better(maxScore, hit.score());
    }
    List<Hit> page = hits.subList(Math.min(request.from(), end), end);
    if (byPosition) {
      page = page.stream().filter(hit -> !hit.isVacancy()).toList();
    }
    return new Found(merged, page, maxScore, Map.of());
  }

  static Found collapsed(SearchRequest request, Collapse collapse, Partial merged) {
    AggPartial.TopHits firsts = collapse.found(merged);
    return new Found(merged, firsts.from(request.from()), firsts.maxScore(), Map.of());
  }
}
