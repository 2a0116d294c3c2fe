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

  /**
   * Writes the scores of candidates, with 0 for those that do not match. A score below {@code
   * needed} may come out lower still.
   */
  default void score(Batch batch, float needed, float[] out) {
    Arrays.fill(out, 0, batch.size, 0);
  }

  /** Writes for each word a score that none of the matches in it exceeds, rounding aside. */
  default void bound(Matches matches, float[] out) {
    Arrays.fill(out, 0, matches.window().size(), 0);
  }

  /** Once bounded: the bits of the window's word at that index that may reach a positive score. */
  default long contenders(int index, float needed) {
    return -1;
  }

  /** Sets to zero the bounds of the words in which none of the matches is a matched position. */
  static void boundOnly(long[] matched, Matches matches, float[] bounds) {
    long[] positions = matches.positions();
    int size = matches.window().size();
    for (int i = 0; i < size; i++) {
      long both = matched[i] & positions[i];
      bounds[i] *= (float) (int) ((both | -both) >>> 63);
    }
  }
}
