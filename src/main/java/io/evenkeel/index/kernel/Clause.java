package io.evenkeel.index.kernel;

import java.util.Arrays;

/** One node of one search's query. It is matched once, and may then be asked for scores. */
interface Clause {
  /**
   * A bitmap that says which of the candidate positions match, and says anything of the others. The
   * caller must not change it.
   */
  long[] match(Window window, long[] candidates);

  /** Whether matching reads a value for some candidates, and so gains from having few. */
  default boolean readsValues() {
    return false;
  }

  /** A part of the window that has all the matches. */
  default Window narrow(Window window) {
    return window;
  }

  /** The simplest clause that gives this one's matches their scores. */
  default Clause scorer() {
    return this;
  }

  /**
   * Writes the scores of candidates, with 0 for those that do not match. A score below {@code
   * needed} may come out lower still.
   */
  default void score(Batch batch, float needed, float[] out) {
    Arrays.fill(out, 0, batch.size, 0);
  }

  /** A score that no match exceeds, rounding aside. */
  default float ceiling() {
    return 0;
  }

  /** Clears positions whose score is below a positive target. It may leave any of them. */
  default void keepReaching(float target, long[] positions, int words) {
    Arrays.fill(positions, 0, words, 0);
  }

  /**
   * Writes for each word a score that none of its matches exceeds, rounding aside. A bound below
   * {@code target} need not be close.
   */
  default void bound(Occupied words, float target, float[] out) {
    Arrays.fill(out, 0, words.size(), 0);
  }
}
