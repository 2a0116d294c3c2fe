package io.evenkeel.query.plan;

import java.util.Collection;
import java.util.List;

/** One version of the cluster-wide term counts. Immutable. */
public interface TermStatistics {
  /** Knows nothing: every term weighs the same. For searches that need no scores. */
  TermStatistics EMPTY =
      new TermStatistics() {
        @Override
        public long docCount(String field) {
          return 0;
        }

        @Override
        public long sumTotalTermFreq(String field) {
          return 0;
        }

        @Override
        public long docFreq(String field, String term) {
          return 0;
        }

        @Override
        public Collection<String> terms(String field) {
          return List.of();
        }
      };

  /** Listings with at least one term in the field, or 0 if unknown. */
  long docCount(String field);

  /** The field's length summed over all listings, or 0 if unknown. */
  long sumTotalTermFreq(String field);

  /** Listings with the term. Terms too rare to be published share one value. */
  long docFreq(String field, String term);

  /** The field's published terms, in any order. Fuzzy queries take their weight from them. */
  Collection<String> terms(String field);
}
