package io.evenkeel.index.lucene;

import java.io.IOException;
import org.apache.lucene.search.DocIdStream;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Takes one segment's matches, in a single pass, for the total, the hits and the aggregations. */
final class MatchCollector implements LeafCollector {
  private final @Nullable FixedBitSet matches;
  private final @Nullable FixedBitSet postFilter;
  private final @Nullable SegmentHits hits;
  private final boolean scored;
  private @Nullable Scorable scorer;
  private int total;

  /**
   * Each part may be left out.
   *
   * @param matches receives every match
   * @param postFilter the only documents to count and to offer as hits
   */
  MatchCollector(
      @Nullable FixedBitSet matches,
      @Nullable FixedBitSet postFilter,
      @Nullable SegmentHits hits,
      boolean scored) {
    this.matches = matches;
    this.postFilter = postFilter;
    this.hits = hits;
    this.scored = scored;
  }

  int total() {
    return total;
  }

  @Override
  public void setScorer(Scorable newScorer) {
    scorer = scored ? newScorer : null;
  }

  @Override
  public void collect(DocIdStream stream) throws IOException {
    if (matches == null && postFilter == null && hits == null) {
      total += stream.count();
    } else {
      stream.forEach(this::collect);
    }
  }

  @Override
  public void collect(int doc) throws IOException {
    if (matches != null) {
      matches.set(doc);
    }
    if (postFilter == null || postFilter.get(doc)) {
      total++;
      if (hits != null) {
        hits.offer(doc, scorer == null ? 0 : scorer.score());
      }
    }
  }
}
