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

  /** The slots past {@code covered}, from the start of their first word. For no one search. */
  static Matches added(Extent covered, Edition edition) {
    int size = edition.extent().size();
    int firstWord = covered.size() >>> 6;
    long[] positions = new long[Words.toHold(size) - firstWord];
    long[] summary = new long[Words.toHold(Words.toHold(size))];
    for (int i = 0; i < positions.length; i++) {
      positions[i] = Words.below(size, firstWord + i);
      Words.set(summary, firstWord + i);
    }
    Window window = Window.of(summary, summary.length, new int[positions.length]);
    return new Matches(window, positions, Scratch.NONE);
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
      count = Bitmaps.count(positions, window.size());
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
    return Bitmaps.countBoth(positions, clause.match(window, positions), window.size());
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
    Bitmaps.and(positions, others, both, window.size());
    return new Matches(window, both, scratch);
  }

  private Matches andNot(long[] others) {
    long[] rest = scratch.longs(window.size());
    Bitmaps.andNot(positions, others, rest, window.size());
    return new Matches(window, rest, scratch);
  }
}
