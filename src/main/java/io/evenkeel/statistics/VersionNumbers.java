package io.evenkeel.statistics;

import io.evenkeel.wire.Codec;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the counts that one server publishes for one edition. A cursor names its counts by that
 * number alone, so numbers rise until all have been used. Confined to a loop.
 */
final class VersionNumbers {
  private static final Codec<TermCounts> CODEC = Codec.of(TermCounts.class);
  private static final int ALL = (1 << Statistics.VERSION_BITS) - 1;

  /** A new root passes over the numbers that the last one may have given to routers alone. */
  private static final int LEAST_LEAP = 1 << 16;

  private int lastGiven;

  /** The number of the counts that follow those. It stays the same if they do. */
  int of(TermCounts counts, @Nullable Published newest, RandomGenerator random) {
    if (newest == null) {
      lastGiven = 1 + random.nextInt(ALL);
    } else if (Arrays.equals(CODEC.encode(counts), CODEC.encode(newest.counts()))) {
      return newest.version();
    } else {
      // Two servers that both take themselves for the root leap differently.
      int skipped = newest.version() == lastGiven ? 0 : random.nextInt(LEAST_LEAP, 8 * LEAST_LEAP);
      lastGiven = 1 + (newest.version() + skipped) % ALL;
    }
    return lastGiven;
  }
}
