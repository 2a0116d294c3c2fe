package io.evenkeel.query.plan;

import java.util.Collection;
import java.util.List;

/** One version of the cluster-wide term counts. */
public interface TermStatistics {
  /** Listings with at least one term in the field, or 0 if unknown. */
  long docCount(String field);

  /** The field's length summed over all listings, or 0 if unknown. */
  long sumTotalTermFreq(String field);

  /** Listings with the term. One that has no count of its own is taken to have a few. */
  long docFreq(String field, String term);

  /** False only if no listing had the term when the counts were taken. */
  default boolean mayExist(String field, String term) {
    return docFreq(field, term) > 0;
  }

  /** The field's commonest terms, in any order. Fuzzy queries take their weight from them. */
  Collection<String> terms(String field);

  /** Counts any term that it is asked for, and names none. */
  record CountsOnly(TermStatistics whole) implements TermStatistics {
    @Override
    public long docCount(String field) {
      return whole.docCount(field);
    }

    @Override
    public long sumTotalTermFreq(String field) {
      return whole.sumTotalTermFreq(field);
    }

    @Override
    public long docFreq(String field, String term) {
      return whole.docFreq(field, term);
    }

    @Override
    public boolean mayExist(String field, String term) {
      return whole.mayExist(field, term);
    }

    @Override
    public Collection<String> terms(String field) {
      return List.of();
    }
  }
}
