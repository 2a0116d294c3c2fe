package io.evenkeel.index.kernel;

import org.jspecify.annotations.Nullable;

/** A set of one search's positions. */
final class Matches {
  private final Window window;
  private final long[] positions;
  private final Scratch scratch;
  private int count = -1;
  private int @Nullable [] slots;
  private @Nullable Occupied occupied;

  Matches(Window window, long[] positions, Scratch scratch) {
    this.window = window;
    this.positions = positions;
    this.scratch = scratch;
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
    if (count < 0) {
      count = Words.count(positions, window.size());
    }
    return count;
  }

  Occupied occupied() {
    if (occupied == null) {
      occupied = Occupied.of(window, positions, scratch);
    }
    return occupied;
  }

  /** The first {@link #count} entries are the slots. */
  int[] slots() {
    if (slots == null) {
      Occupied words = occupied();
      slots = scratch.ints(count() + Words.OVERRUN);
      int size = 0;
      for (int i = 0; i < words.size(); i++) {
        int index = words.indexes()[i];
        size = Words.append(window.words()[index], positions[index], slots, size);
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
    return and(clause.match(window, positions));
  }

  /** Those that are in a bitmap of slots. */
  Matches among(long[] slotBitmap) {
    return and(window.gather(slotBitmap, scratch));
  }

  Matches notAmong(long[] slotBitmap) {
    return andNot(window.gather(slotBitmap, scratch));
  }

  Matches without(Matches others) {
    return andNot(others.positions);
  }

  /** All whose score reaches the target, and perhaps others. */
  Matches reaching(Clause scorer, float target) {
    if (target <= 0) {
      return this;
    }
    long[] kept = scratch.longs(window.size());
    System.arraycopy(positions, 0, kept, 0, window.size());
    scorer.keepReaching(target, kept, window.size());
    return new Matches(window, kept, scratch);
  }

  private Matches and(long[] others) {
    long[] both = scratch.longs(window.size());
    Words.and(positions, others, both, window.size());
    return new Matches(window, both, scratch);
  }

  private Matches andNot(long[] others) {
    long[] rest = scratch.longs(window.size());
    Words.andNot(positions, others, rest, window.size());
    return new Matches(window, rest, scratch);
  }
}
