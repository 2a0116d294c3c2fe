package io.evenkeel.index.lucene;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import io.evenkeel.query.lucene.LuceneQueries;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Answers any plan over the listings of one reader that a selection sees. */
public final class LuceneSearch {
  private final IndexSearcher searcher;
  private final List<LeafReaderContext> leaves;
  private final List<SegmentRoles> roles;
  private final Selection selection;
  private final List<@Nullable Bits> visible = new ArrayList<>();

  /** {@code roles} has an entry for each leaf of the reader. */
  public LuceneSearch(IndexReader reader, List<SegmentRoles> roles, Selection selection)
      throws IOException {
    this.searcher = new IndexSearcher(reader);
    this.searcher.setQueryCache(null);
    this.leaves = reader.leaves();
    this.roles = roles;
    this.selection = selection;
    for (LeafReaderContext leaf : leaves) {
      visible.add(roles.get(leaf.ord).visible(leaf.reader(), selection));
    }
  }

  public Partial search(Plan plan) throws IOException {
    boolean scored = plan.scored() && plan.topN() > 0;
    Weight weight = scored ? scored(plan.query()) : unscored(plan.query());
    Node postFilter = plan.postFilter();
    FixedBitSet[] allowed = postFilter == null ? null : matching(postFilter);
    FixedBitSet[] matches = plan.aggs().isEmpty() ? null : noDocuments();
    Partial found = Partial.EMPTY;
    for (LeafReaderContext leaf : leaves) {
      BulkScorer scorer = weight.bulkScorer(leaf);
      if (scorer == null) {
        continue;
      }
      SegmentHits top = plan.topN() == 0 ? null : segmentHits(plan, leaf.reader(), found.hits());
      var collector = new MatchCollector(part(matches, leaf), part(allowed, leaf), top, scored);
      scorer.score(collector, visible.get(leaf.ord), 0, NO_MORE_DOCS);
      List<Hit> hits = top == null ? List.of() : top.hits(roles.get(leaf.ord), selection);
      found = Partial.merge(plan, List.of(found, new Partial(collector.total(), hits, List.of())));
    }
    return matches == null
        ? found
        : new Partial(found.total(), found.hits(), new Aggregator(this).all(plan.aggs(), matches));
  }

  /** The visible documents that match, by segment. */
  FixedBitSet[] matching(Node filter) throws IOException {
    Weight weight = unscored(filter);
    FixedBitSet[] matches = noDocuments();
    for (LeafReaderContext leaf : leaves) {
      BulkScorer scorer = weight.bulkScorer(leaf);
      if (scorer != null) {
        var collector = new MatchCollector(matches[leaf.ord], null, null, false);
        scorer.score(collector, visible.get(leaf.ord), 0, NO_MORE_DOCS);
      }
    }
    return matches;
  }

  /** An empty set for each segment. */
  FixedBitSet[] noDocuments() {
    return leaves.stream()
        .map(leaf -> new FixedBitSet(leaf.reader().maxDoc()))
        .toArray(FixedBitSet[]::new);
  }

  LeafReader segment(int index) {
    return leaves.get(index).reader();
  }

  private static SegmentHits segmentHits(Plan plan, LeafReader segment, List<Hit> soFar)
      throws IOException {
    return new SegmentHits(plan, segment, soFar.size() == plan.topN() ? soFar.getLast() : null);
  }

  private static @Nullable FixedBitSet part(FixedBitSet @Nullable [] sets, LeafReaderContext leaf) {
    return sets == null ? null : sets[leaf.ord];
  }

  private Weight scored(Node node) throws IOException {
    Query query = StableSums.rewrite(searcher, LuceneQueries.of(node));
    return searcher.createWeight(query, ScoreMode.COMPLETE, 1);
  }

  private Weight unscored(Node node) throws IOException {
    Query query = searcher.rewrite(LuceneQueries.matching(node));
    return searcher.createWeight(query, ScoreMode.COMPLETE_NO_SCORES, 1);
  }
}
