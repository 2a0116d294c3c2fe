package io.evenkeel.query.lucene;

/** Counts the positions that queries copy. Postings that are one count those copied from them. */
public interface PositionRoom {
  /** Notes room for more, which is kept for as long as the query's scorer. It may throw. */
  void holdPositions(int more);
}
