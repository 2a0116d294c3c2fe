package io.evenkeel.index.lucene;

import io.evenkeel.runtime.ApiException;
import java.util.function.IntConsumer;

/** What Lucene's queries take in one search. Either method may end it by throwing. */
final class Meter {
  /** Twice what the longest listing has. Lucene's unions copy each, so it takes up to 16 bytes. */
  private static final int MOST_POSITIONS = 2 << 20;

  private final IntConsumer steps;
  private long positions;

  Meter(IntConsumer steps) {
    this.steps = steps;
  }

  /** Notes work, in steps of about 50 ns. */
  void spend(int more) {
    steps.accept(more);
  }

  /** Notes room for positions, which a word of a phrase keeps until the search ends. */
  void holdPositions(int more) {
    positions += more;
    if (positions > MOST_POSITIONS) {
      throw new ApiException(
          400,
          "search_too_costly_exception",
          "the phrases of a search may hold %d positions of their words at once; shorten them, or leave out their slop"
              .formatted(MOST_POSITIONS));
    }
  }
}
