package io.evenkeel.index.lucene;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;

/**
 * Rewrites a scored query without regrouping its sums. Lucene would regroup them, by the query's
 * shape and by the terms that a segment has, and so round the same listing's score differently.
 * Here a bool's score is always its must clauses' sum plus its should clauses' sum.
 */
final class StableSums {
  private StableSums() {}

  static Query rewrite(IndexSearcher searcher, Query query) throws IOException {
    return switch (query) {
      case BooleanQuery bool -> rewrite(searcher, bool);
      case DisjunctionMaxQuery disMax -> {
        List<Query> choices = new ArrayList<>();
        for (Query choice : disMax) {
          choices.add(rewrite(searcher, choice));
        }
        yield new DisjunctionMaxQuery(choices, disMax.getTieBreakerMultiplier());
      }
      default -> searcher.rewrite(query);
    };
  }

  private static Query rewrite(IndexSearcher searcher, BooleanQuery bool) throws IOException {
    int least = bool.getMinimumNumberShouldMatch();
    boolean twoSums =
        !bool.getClauses(Occur.MUST).isEmpty() && !bool.getClauses(Occur.SHOULD).isEmpty();
    var whole = new BooleanQuery.Builder();
    var must = twoSums ? new BooleanQuery.Builder() : whole;
    var should = twoSums ? new BooleanQuery.Builder() : whole;
    should.setMinimumNumberShouldMatch(least);
    for (BooleanClause clause : bool) {
      switch (clause.occur()) {
        case MUST -> must.add(rewrite(searcher, clause.query()), Occur.MUST);
        case SHOULD -> should.add(rewrite(searcher, clause.query()), Occur.SHOULD);
        case FILTER, MUST_NOT -> whole.add(searcher.rewrite(clause.query()), clause.occur());
      }
    }
    if (twoSums) {
      whole
          .add(must.build(), Occur.MUST)
          .add(should.build(), least > 0 ? Occur.MUST : Occur.SHOULD);
    }
    return whole.build();
  }
}
