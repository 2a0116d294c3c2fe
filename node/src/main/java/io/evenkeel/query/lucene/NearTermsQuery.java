package io.evenkeel.query.lucene;

import java.io.IOException;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.AttributeSource;
import org.jspecify.annotations.Nullable;

/** Matches any near term, without scoring. */
final class NearTermsQuery extends MultiTermQuery {
  private final NearTerms near;

  NearTermsQuery(String field, NearTerms near) {
    super(field, CONSTANT_SCORE_BLENDED_REWRITE);
    this.near = near;
  }

  @Override
  protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
    return near.automaton().getTermsEnum(terms);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    near.automaton().visit(visitor, this, field);
  }

  @Override
  public String toString(String defaultField) {
    return field + ":" + near;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NearTermsQuery that
        && field.equals(that.field)
        && near.equals(that.near);
  }

  @Override
  public int hashCode() {
    return 31 * field.hashCode() + near.hashCode();
  }
}
