package io.evenkeel.index.kernel;

import java.io.IOException;

/** Names something to derive from Lucene, and says how. It is a cache key, so compares by value. */
interface Source<T> {
  /** The value for all of the edition's slots. */
  T create(Edition edition) throws IOException, Declined;

  /** Adds the edition's slots past {@code covered}. What the value says of the others stays. */
  T extend(T value, Extent covered, Edition edition) throws IOException, Declined;

  long bytes(T value);

  /** About what this key holds, if a search can make that large. */
  default int ownBytes() {
    return 0;
  }

  /** The value for an edition, given the one for the table before. */
  default T renumber(T earlier, Extent covered, Edition edition) throws IOException, Declined {
    return create(edition);
  }

  /** A quicker and larger form of the value, if that pays for one in that many of all uses. */
  default T quicken(T value, Edition edition, int usesApart) throws IOException, Declined {
    return value;
  }

  /**
   * How many searches do without it first, as deriving it costs more than it saves one. Under 8.
   */
  default int usesWithout() {
    return 0;
  }

  /**
   * Whether it is so quick to create that its first use should not push others out of the cache.
   */
  default boolean isQuick(Edition edition) {
    return false;
  }

  /** Whether deriving it takes long even if the value is small. */
  default boolean isCostly() {
    return false;
  }
}
