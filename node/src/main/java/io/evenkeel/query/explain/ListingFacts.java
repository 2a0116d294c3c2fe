package io.evenkeel.query.explain;

import io.evenkeel.query.plan.Node;

/** Answers questions about one listing, or one nested object. */
public interface ListingFacts {
  /** Its score under a query, or NaN if it does not match. */
  float score(Node query);

  /** The length that BM25 takes one of its fields to have. */
  int length(String field);
}
