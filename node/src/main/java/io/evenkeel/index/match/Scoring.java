package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;
import java.util.Arrays;

/** A clause that matches what another does, and gives scores of its own. */
abstract class Scoring extends Clause {
  Scoring(Clause matcher, float ceiling) {
    super(matcher, ceiling);
  }

  static Clause constant(Clause matcher, float score) {
    return new Scoring(matcher, score) {
      @Override
      public void score(int[] slots, int count, float[] out) {
        Arrays.fill(out, 0, count, score);
      }

      @Override
      public boolean isFlat() {
        return true;
      }
    };
  }

  @Override
  public final void match(Slots in, Slots out) {
    matcher.match(in, out);
  }
}
