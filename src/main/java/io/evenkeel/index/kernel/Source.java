package io.evenkeel.index.kernel;

import java.io.IOException;

/** Names something to derive from Lucene, and says how. It is a cache key, so compares by value. */
interface Source<T> {
  /** The value for all of the edition's slots. */
  T create(Edition edition) throws IOException, Declined;

  /** Adds the edition's slots past {@code covered}. What the value says of the others stays. */
  T extend(T value, Extent covered, Edition edition) throws IOException, Declined;

  long bytes(T value);

  /** The value for an edition, given the one for the table before. */
  default T renumber(T earlier, Extent covered, Edition edition) throws IOException, Declined {
    return create(edition);
  }

  /** The same value in a form that is quicker and larger, if there is one. */
  default T quicken(T value, Edition edition) throws IOException, Declined {
    return value;
  }

  /** Whether deriving it may cost far more than Lucene takes for one search that needs it. */
  default boolean awaitsSecondUse() {
    return false;
  }
}
