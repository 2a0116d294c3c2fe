package io.evenkeel.index.match;

/** Says how often something is in each listing that matched: a term, a phrase, or any of some. */
interface Occurrences {
  /** A clause, and how often what it looks for is in each of its matches. */
  record Counted(Clause matcher, Occurrences occurrences) {}

  /** As {@code Postings.presences}. */
  void presences(int[] slots, int count, int[] out);

  /** As {@code Postings.peak}. */
  float peak();
}
