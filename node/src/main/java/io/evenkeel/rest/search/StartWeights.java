package io.evenkeel.rest.search;

import io.evenkeel.search.CursorWeights;
import io.evenkeel.statistics.Extract;
import io.evenkeel.statistics.Statistics;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The term statistics of a point in time's start. The keepers hold only the latest versions, so
 * each page leaves them the {@link Extract} that its search needs. Every method blocks.
 */
record StartWeights(CursorWeights weights, int version) {
  /** Null if no term's weight matters. Throws a 404 if they are no longer kept. */
  @Nullable Statistics of(MatchPages page, LongSupplier identity) {
    if (page.weights() == null) {
      return null;
    }
    long search = identity.getAsLong();
    String key = key(search, page);
    Statistics found = wholeOrKept(page, key);
    leave(key, page, found);
    // Many clients ask for facets with the first page alone.
    MatchPages hits = page.hitsAlone();
    String ofHits = key(search, hits);
    if (!ofHits.equals(key)) {
      leave(ofHits, hits, found);
    }
    return found;
  }

  private Statistics wholeOrKept(MatchPages page, String key) {
    var whole = weights.ofVersion(page.index().info(), version);
    return whole
        .exceptionally(_ -> Optional.empty())
        .join()
        .or(() -> weights.notes().find(key).join().map(Extract::read))
        .or(whole::join) // A 503, if a keeper that may have them was silent.
        .orElseThrow(
            () ->
                CursorWeights.lost("the term statistics of this point in time are no longer kept"));
  }

  private void leave(String key, MatchPages page, Statistics statistics) {
    var _ = weights.notes().remember(key, Extract.of(statistics, page::parse));
  }

  /** An extract answers only what its page asked, so a page that weighs more words has its own. */
  private String key(long search, MatchPages page) {
    return "weights %d %d %x %x"
        .formatted(page.index().id(), version, search, Extract.hashOfWords(page::parse));
  }
}
