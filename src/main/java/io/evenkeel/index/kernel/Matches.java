package io.evenkeel.index.kernel;

import org.jspecify.annotations.Nullable;

/** A set of one search's positions. */
final class Matches {
  private final Window window;
  private final long[] positions;
  private final Scratch scratch;
  private final int count;
  private int @Nullable [] slots;

  Matches(Window window, long[] positions, Scratch scratch) {
    this.window = window;
    this.positions = positions;
    this.scratch = scratch;
    this.count = Words.count(positions, window.size());
  }

  Window window() {
    return window;
  }

  Scratch scratch() {
    return scratch;
  }

  long[] positions() {
    return positions;
  }

  int count() {
    return count;
  }

  /** The first {@link #count} entries are the slots. */
  int[] slots() {
    if (slots == null) {
      slots = Words.list(positions, window.size(), count, scratch);
      for (int i = 0; !window.isPrefix() && i < count; i++) {
        slots[i] = window.slot(slots[i]);
      }
    }
    return slots;
  }

  /** How many also match the clause. */
  int countAlso(Clause clause) {
    return Words.countBoth(positions, clause.match(window, positions), window.size());
  }

  /** Those that also match the clause. */
  Matches and(Clause clause) {
    long[] both = scratch.longs(window.size());
    Words.and(positions, clause.match(window, positions), both, window.size());
    return new Matches(window, both, scratch);
  }
}
