package io.evenkeel.index.match;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Slots;

/** A clause that looks at its candidates one by one. */
public abstract class Filter extends Clause {
  final Scratch scratch;

  protected Filter(Scratch scratch) {
    this(READS_EVERY_VALUE, 0, scratch);
  }

  Filter(float cost, float ceiling, Scratch scratch) {
    super(cost, ceiling);
    this.scratch = scratch;
  }

  /** Moves those of some slots that match to the front, in order, and counts them. */
  protected abstract int keep(int[] slots, int count);

  /** Sets {@code borderline} to those of the candidates that need a look. The others match. */
  void findBorderline(Slots candidates, Slots borderline) {
    borderline.set(candidates);
  }

  @Override
  public void match(Slots in, Slots out) {
    var mark = scratch.mark();
    Slots borderline = scratch.sets.take();
    Batch batch = scratch.batches.take();
    findBorderline(in, borderline);
    for (long runs = borderline.runs; runs != 0; ) {
      runs = batch.fill(borderline, runs);
      scratch.budget.spend(batch.count);
      for (int i = 0, kept = keep(batch.slots, batch.count); i < kept; i++) {
        borderline.words[batch.slots[i] >>> 6] &= ~(1L << batch.slots[i]);
      }
    }
    out.set(in);
    out.andNot(borderline);
    scratch.release(mark);
  }
}
