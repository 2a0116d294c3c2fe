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
 */
record Published(
    int version, TermCounts counts, long listings, @Since(17) @Nullable RareCounts rare) {
  Published(int version, TermCounts counts, long listings) {
    this(version, counts, listings, null);
  }

  Published with(RareCounts other) {
    return new Published(version, counts, listings, other);
  }

  /** As it goes into a message. */
  Published abridged() {
    return rare == null ? this : with(rare.abridged());
  }

  boolean lacksRareTerms() {
    return rare == null && counts.floor() > 0;
  }
}
