package io.evenkeel.search;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.Extras;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Plan;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds {@code max_score} by a second search, where a sort can keep the best match off the page.
 */
final class BestScore {
  private BestScore() {}

  static CompletableFuture<SearchResult> search(
      SearchRequest request, Function<SearchRequest, CompletableFuture<SearchResult>> search) {
    Extras extras = request.extras();
    Plan best = extras == null ? null : extras.bestScore();
    return best == null
        ? search.apply(request)
        : search
            .apply(request)
            .thenCombine(search.apply(request.firstHitOf(best)), BestScore::join);
  }

  private static SearchResult join(SearchResult main, SearchResult best) {
    var missing =
        Stream.concat(main.missing().stream(), best.missing().stream())
            .distinct()
            .sorted(Comparator.comparingInt(ServerInfo::id))
            .toList();
    return new SearchResult(
        main.request(),
        main.merged(),
        main.page(),
        // A write may have come between the two searches.
        main.maxScore() > best.maxScore() || best.page().isEmpty()
            ? main.maxScore()
            : best.maxScore(),
        Math.max(main.servers(), missing.size()),
        missing,
        main.timedOut() || best.timedOut(),
        main.slowest(),
        main.inner());
  }
}
