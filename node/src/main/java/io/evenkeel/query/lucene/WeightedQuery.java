package io.evenkeel.query.lucene;

import java.io.IOException;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.jspecify.annotations.Nullable;

/** Scores a term or phrase query by BM25 with a given weight and average length. */
final class WeightedQuery extends Query {
  private final Query inner;
  private final float weight;
  private final float averageLength;

  WeightedQuery(Query inner, float weight, float averageLength) {
    this.inner = inner;
    this.weight = weight;
    this.averageLength = averageLength;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost)
      throws IOException {
    if (!mode.needsScores()) {
      return searcher.createWeight(searcher.rewrite(inner), mode, boost);
    }
    var fixed = new IndexSearcher(searcher.getTopReaderContext());
    fixed.setQueryCache(null);
    fixed.setSimilarity(new FixedStatistics(averageLength));
    return fixed.rewrite(inner).createWeight(fixed, mode, boost * weight);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    inner.visit(visitor.getSubVisitor(BooleanClause.Occur.MUST, this));
  }

  @Override
  public String toString(String field) {
    return inner.toString(field) + "*" + weight;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WeightedQuery that
        && inner.equals(that.inner)
        && Float.compare(weight, that.weight) == 0
        && Float.compare(averageLength, that.averageLength) == 0;
  }

  @Override
  public int hashCode() {
    return 31 * inner.hashCode() + Float.hashCode(weight);
  }

  /** BM25 whose idf is 1, so that the boost alone is the weight. */
  private static final class FixedStatistics extends BM25Similarity {
    private static final Explanation ONE = Explanation.match(1f, "idf is part of the weight");

    private final float averageLength;

    FixedStatistics(float averageLength) {
      this.averageLength = averageLength;
    }

    @Override
    protected float avgFieldLength(CollectionStatistics field) {
      return averageLength;
    }

    @Override
    public Explanation idfExplain(CollectionStatistics field, TermStatistics term) {
      return ONE;
    }

    @Override
    public Explanation idfExplain(CollectionStatistics field, TermStatistics[] terms) {
      return ONE;
    }
  }
}
