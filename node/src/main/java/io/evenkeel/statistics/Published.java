package io.evenkeel.statistics;

/**
 * A version of the counts.
 *
 * @param version from {@link VersionNumbers}
 * @param listings how many were counted
 */
record Published(int version, TermCounts counts, long listings) {}
