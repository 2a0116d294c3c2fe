package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.IndexReaderContext;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Scores every term within a few edits. Lucene's own fuzzy query keeps only the index's best 50,
 * which would make a listing's match depend on what else its server holds.
 */
final class FuzzyTermsQuery extends Query {
  private final Node.Fuzzy node;

  FuzzyTermsQuery(Node.Fuzzy node) {
    this.node = node;
  }

  static Query matching(Node.Fuzzy node) {
    return new NearTermsQuery(node.field(), NearTerms.of(node));
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost)
      throws IOException {
    if (!mode.needsScores()) {
      return searcher.createWeight(searcher.rewrite(matching(node)), mode, boost);
    }
    // Nested and never rewritten, so that Lucene's clause limit cannot fail on one server only.
    int limit = IndexSearcher.getMaxClauseCount();
    List<Query> clauses = expand(searcher.getTopReaderContext());
    var outer = new BooleanQuery.Builder();
    for (int start = 0; start < clauses.size(); start += limit) {
      var inner = new BooleanQuery.Builder();
      clauses.stream()
          .skip(start)
          .limit(limit)
          .forEach(q -> inner.add(q, BooleanClause.Occur.SHOULD));
      outer.add(inner.build(), BooleanClause.Occur.SHOULD);
    }
    return outer.build().createWeight(searcher, mode, boost);
  }

  /** Keeps where each segment has each term, which spares looking for all of them in all. */
  private List<Query> expand(IndexReaderContext index) throws IOException {
    NearTerms near = NearTerms.of(node);
    Map<BytesRef, TermStates> found = new TreeMap<>();
    for (LeafReaderContext leaf : index.leaves()) {
      Terms terms = leaf.reader().terms(node.field());
      TermsEnum each = terms == null ? TermsEnum.EMPTY : near.automaton().getTermsEnum(terms);
      for (BytesRef term = each.next(); term != null; term = each.next()) {
        found
            .computeIfAbsent(BytesRef.deepCopyOf(term), _ -> new TermStates(index))
            .register(each.termState(), leaf.ord, each.docFreq(), each.totalTermFreq());
      }
    }
    List<Query> clauses = new ArrayList<>();
    found.forEach(
        (term, states) ->
            clauses.add(
                new WeightedQuery(
                    new TermQuery(new Term(node.field(), term), states),
                    node.weight() * Math.max(0, near.nearness(term)),
                    node.averageLength())));
    return clauses;
  }

  @Override
  public void visit(QueryVisitor visitor) {
    matching(node).visit(visitor);
  }

  @Override
  public String toString(String field) {
    return node.toString();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FuzzyTermsQuery that && node.equals(that.node);
  }

  @Override
  public int hashCode() {
    return node.hashCode();
  }
}
