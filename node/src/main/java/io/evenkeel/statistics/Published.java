package io.evenkeel.statistics;

import io.evenkeel.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * A version of the counts.
 *
 * @param version from {@link VersionNumbers}
 * @param counts of the commonest terms
 * @param listings how many were counted
 * @param rare those of the other terms. It is null if there are none, or at feature level 16
 * @param partial whether some listings may not have been counted. It is null at feature level 16
 */
record Published(
    int version,
    TermCounts counts,
    long listings,
    @Since(17) @Nullable RareCounts rare,
    @Since(17) @Nullable Boolean partial) {
  Published(int version, TermCounts counts, long listings, @Nullable RareCounts rare) {
    this(version, counts, listings, rare, null);
  }

  Published(int version, TermCounts counts, long listings) {
    this(version, counts, listings, null);
  }

  Published with(RareCounts other) {
    return new Published(version, counts, listings, other, partial);
  }

  Published asPartial() {
    return new Published(version, counts, listings, rare, true);
  }

  /** As it goes into a message. */
  Published abridged() {
    return rare == null ? this : with(rare.abridged());
  }

  boolean lacksRareTerms() {
    return rare == null && counts.floor() > 0;
  }
}
