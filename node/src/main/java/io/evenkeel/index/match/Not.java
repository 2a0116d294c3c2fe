package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;

/** The slots that a clause does not match. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
final class Not extends Clause {
  private final Clause excluded;
  private final Scratch scratch;

  private Not(Clause excluded, Scratch scratch) {
    super(Math.max(excluded.cost, READS_SOME_VALUES), 0);
    this.excluded = excluded;
    this.scratch = scratch;
  }

  static Clause of(Clause excluded, Scratch scratch) {
    return excluded == NONE ? ALL : new Not(excluded, scratch);
  }

  @Override
  public void match(Slots in, Slots out) {
    int mark = scratch.sets.mark();
    Slots matched = scratch.sets.take();
    excluded.match(in, matched);
    out.setAndNot(in, matched);
    scratch.sets.release(mark);
  }
}
