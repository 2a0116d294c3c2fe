package io.evenkeel.statistics;

import java.util.Collection;

/**
 * How many rare terms are held at once. A term takes four to six bytes.
 *
 * @param terms in a version
 * @param termsInARange in a message on the way to the root
 * @param termsInAPart in a message from it
 */
record RareLimit(long terms, int termsInARange, int termsInAPart) {
  private static final long TERMS_OF_ALL_INDEXES = 8_000_000;

  /** Indexes share the room by the square root of their listings, as a vocabulary grows. */
  static RareLimit of(long listings, Collection<Long> listingsOfAll) {
    double all = listingsOfAll.stream().mapToDouble(each -> Math.sqrt(each + 1.0)).sum();
    long terms = (long) (TERMS_OF_ALL_INDEXES * Math.sqrt(listings + 1.0) / all);
    return new RareLimit(terms, 400_000, 250_000);
  }
}
