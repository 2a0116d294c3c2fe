package io.evenkeel.query.parse;

import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;

/** Carries a value through one of Lucene's query parsers. It is never run. */
final class Carrier extends Query {
  private final Object cargo;

  Carrier(Object cargo) {
    this.cargo = cargo;
  }

  Object cargo() {
    return cargo;
  }

  @Override
  public String toString(String field) {
    return cargo.toString();
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Carrier that && cargo.equals(that.cargo);
  }

  @Override
  public int hashCode() {
    return cargo.hashCode();
  }
}
