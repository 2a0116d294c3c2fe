package io.evenkeel.rest.search;

import io.evenkeel.search.CursorWeights;
import io.evenkeel.statistics.Extract;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The term statistics of a point in time's start. The keepers hold only the latest versions, so
 * each page leaves them the {@link Extract} that its search needs. Every method blocks.
 */
record StartWeights(CursorWeights weights, int version) {
  private static final List<String> PAGING = List.of("search_after", "from", "size");

  /** Many clients ask for these with the first page alone. */
  private static final List<String> TOTALS = List.of("track_total_hits", "aggs", "aggregations");

  /** Null if no term's weight matters. Throws a 404 if they are no longer kept. */
  @Nullable Statistics of(MatchPages page) {
    if (page.weights() == null) {
      return null;
    }
    MatchPages search = page.without(PAGING);
    Optional<Statistics> whole = weights.ofVersion(page.index().info(), version).join();
    Statistics found = whole.orElseGet(() -> kept(search));
    leave(search, found);
    if (TOTALS.stream()
        .anyMatch(key -> search.body().has(key) || search.parameters().containsKey(key))) {
      leave(search.without(TOTALS), found);
    }
    return found;
  }

  private Statistics kept(MatchPages search) {
    return weights
        .notes()
        .find(key(search))
        .join()
        .map(Extract::read)
        .orElseThrow(
            () ->
                CursorWeights.lost("the term statistics of this point in time are no longer kept"));
  }

  private void leave(MatchPages search, Statistics statistics) {
    var _ = weights.notes().remember(key(search), Extract.of(statistics, search::parse));
  }

  private String key(MatchPages search) {
    String text = search.body() + " " + search.parameters() + search.meaningIn(search.index());
    return "weights %d %d %x".formatted(search.index().id(), version, Hashes.of(text));
  }
}
