package io.evenkeel.query.lucene;

import org.apache.lucene.index.LeafReader;

/** Counts what queries copy. A reader that is one counts what is copied from it. */
public interface QueryMemory {
  /** The reader itself, or one that counts nothing. */
  static QueryMemory of(LeafReader reader) {
    return reader instanceof QueryMemory memory
        ? memory
        : new QueryMemory() {
          @Override
          public void holdPositions(int more) {}

          @Override
          public void holdBytes(long more) {}
        };
  }

  /** Notes room for more, which is kept for as long as the query's scorer. It may throw. */
  void holdPositions(int more);

  /** The same for other bytes. */
  void holdBytes(long more);
}
