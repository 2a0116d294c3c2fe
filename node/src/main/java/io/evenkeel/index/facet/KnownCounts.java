package io.evenkeel.index.facet;

import io.evenkeel.index.segment.PackedSlots;
import io.evenkeel.index.segment.SmallFacet;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The counts of some facets over a fixed set of a segment's slots. A search that matches most of
 * the set counts only the rest, and subtracts. Thread-safe.
 */
public final class KnownCounts {
  private static final int MOST_FACETS = 8;

  /** What a tally takes besides its cells. */
  private static final int TALLY_BYTES = 128;

  /**
   * One facet's counts.
   *
   * @param numbers the keywords that the counts are of, or none if they are of the key's ranges
   */
  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  record Tally(SmallFacet.Key key, int[] numbers, int[] counts) {}

  final PackedSlots slots;
  private final IntConsumer onGrowth;
  private volatile Tally[] tallies = {};

  /** {@code onGrowth} hears of the bytes that each further facet takes. */
  public KnownCounts(PackedSlots slots, IntConsumer onGrowth) {
    this.slots = slots;
    this.onGrowth = onGrowth;
  }

  @Nullable Tally find(SmallFacet.Key key) {
    for (Tally tally : tallies) {
      if (tally.key.field().equals(key.field()) && tally.key.ranges().equals(key.ranges())) {
        return tally;
      }
    }
    return null;
  }

  boolean hasRoom() {
    return tallies.length < MOST_FACETS;
  }

  synchronized Tally add(Tally tally) {
    if (hasRoom() && find(tally.key) == null) {
      Tally[] more = Arrays.copyOf(tallies, tallies.length + 1);
      more[tallies.length] = tally;
      tallies = more;
      onGrowth.accept(
          TALLY_BYTES
              + Integer.BYTES * (tally.numbers.length + tally.counts.length)
              + 4 * Long.BYTES * tally.key.ranges().size());
    }
    return tally;
  }
}
