package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Bm25;
import io.evenkeel.query.plan.Node;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FilterScorer;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.RawTFSimilarity;
import org.jspecify.annotations.Nullable;

/** Scores a {@link Node.AnyPhrase}: it adds up the spellings' frequencies, then applies BM25. */
final class AnyPhraseQuery extends Query {
  private final Node.AnyPhrase node;

  AnyPhraseQuery(Node.AnyPhrase node) {
    this.node = node;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost)
      throws IOException {
    var counting = new IndexSearcher(searcher.getTopReaderContext());
    counting.setQueryCache(null);
    counting.setSimilarity(new RawTFSimilarity());
    var sum = new BooleanQuery.Builder();
    node.spellings().forEach(n -> sum.add(LuceneQueries.matching(n), BooleanClause.Occur.SHOULD));
    Weight frequencies =
        counting.rewrite(sum.build()).createWeight(counting, ScoreMode.COMPLETE, 1);
    return new FilterWeight(this, frequencies) {
      @Override
      public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        Scorer frequency = in.scorer(leaf);
        return frequency == null
            ? null
            : new DefaultScorerSupplier(bm25(frequency, leaf.reader(), boost * node.weight()));
      }
    };
  }

  private Scorer bm25(Scorer frequency, LeafReader segment, float weight) throws IOException {
    NumericDocValues norms = segment.getNormValues(node.field());
    return new FilterScorer(frequency) {
      @Override
      public float score() throws IOException {
        byte norm = norms != null && norms.advanceExact(docID()) ? (byte) norms.longValue() : 1;
        return Bm25.score(weight, in.score(), Bm25.lengthFactor(norm, node.averageLength()));
      }

      @Override
      public float getMaxScore(int upTo) {
        return weight;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String field) {
    return node.toString();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AnyPhraseQuery that && node.equals(that.node);
  }

  @Override
  public int hashCode() {
    return node.hashCode();
  }
}
