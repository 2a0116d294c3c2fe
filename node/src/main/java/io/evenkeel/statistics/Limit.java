package io.evenkeel.statistics;

/** The most terms that some counts may have, and the most bytes of them. */
record Limit(int terms, long bytes) {
  private static final int TERMS_PUBLISHED = 100_000;

  /** More than are published, so that words near the cut are still summed over most servers. */
  private static final int TERMS_PASSED_UP = 250_000;

  /** This is four times a usual word. */
  private static final int MEAN_TERM_BYTES = 32;

  /** Indexes beyond this many share the bytes that these would have. */
  private static final int INDEXES_IN_FULL = 16;

  /** For a version of one of so many indexes. */
  static Limit published(int indexes) {
    return of(TERMS_PUBLISHED, indexes);
  }

  /** For counts on their way to the root. */
  static Limit passedUp(int indexes) {
    return of(TERMS_PASSED_UP, indexes);
  }

  private static Limit of(int terms, int indexes) {
    long bytes = (long) MEAN_TERM_BYTES * terms;
    return new Limit(terms, bytes * INDEXES_IN_FULL / Math.max(INDEXES_IN_FULL, indexes));
  }

  boolean allows(long someTerms, long theirBytes) {
    return someTerms <= terms && theirBytes <= bytes;
  }
}
