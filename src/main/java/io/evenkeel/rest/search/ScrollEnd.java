package io.evenkeel.rest.search;

import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.aggs.Aggregations;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.Hit;
import io.evenkeel.search.SearchResult;
import io.evenkeel.statistics.Statistics;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A scroll's <em>end</em> names the version of the match that was last at its start. Only listings
 * that were written since can follow it.
 */
final class ScrollEnd {
  private ScrollEnd() {}

  /** Finds it, unless nothing matches. Blocks. */
  static Optional<String> of(MatchPages matches, @Nullable Statistics fixed) {
    Searcher searcher = matches.searcher();
    SearchResult last =
        searcher
            .search(
                matches.index(),
                matches.nowMillis(),
                fixed,
                null,
                parser -> findingTheLast(matches.parse(parser.statistics())),
                searcher.service().nowNanos(),
                Runnable::run)
            .join();
    if (!last.missing().isEmpty()) {
      throw Searcher.incomplete(last);
    }
    return last.merged().hits().stream().findFirst().map(ScrollEnd::version);
  }

  static boolean isOn(SearchResult page, String end) {
    return page.page().stream().anyMatch(shown -> version(shown.hit()).equals(end));
  }

  private static String version(Hit hit) {
    return hit.term() + " " + hit.seqNo() + " " + hit.id();
  }

  /** Its page starts after that hit, so nothing is fetched. */
  private static SearchRequest findingTheLast(SearchRequest search) {
    Plan plan = search.plan();
    List<SortKey> reversed = plan.sort().stream().map(SortKey::reversed).toList();
    var last =
        new Plan(plan.query(), plan.postFilter(), reversed, List.of(), 1, plan.scored(), List.of());
    return new SearchRequest(
        last,
        1,
        1,
        search.source(),
        search.shown(),
        List.of(),
        null,
        Aggregations.NONE,
        search.timeout(),
        null,
        search.basis());
  }
}
