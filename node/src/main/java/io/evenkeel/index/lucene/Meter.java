package io.evenkeel.index.lucene;

import io.evenkeel.query.lucene.QueryMemory;

/** Hears what Lucene's queries take in one search, and may end it by throwing. */
public interface Meter extends QueryMemory {
  /** Notes work, in steps of about 50 ns. */
  void spend(int steps);

  /** Notes memory that the clause itself takes, however few listings there are. */
  void takeBytes(long more);
}
