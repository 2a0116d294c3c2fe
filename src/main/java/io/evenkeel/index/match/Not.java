package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;

/** The slots that a clause does not match. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
final class Not extends Clause {
  private final Clause excluded;
  private final Slots matched;

  private Not(Clause excluded, Scratch scratch) {
    super(-1, Math.max(excluded.cost, READS_SOME_VALUES), 0);
    this.excluded = excluded;
    matched = scratch.sets.take();
  }

  static Clause of(Clause excluded, Scratch scratch) {
    return excluded == NONE ? ALL : new Not(excluded, scratch);
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    out.set(in);
    if ((excluded.runs >>> run & 1) != 0) {
      excluded.match(run, in, matched);
      out.andNot(matched);
    }
  }
}
