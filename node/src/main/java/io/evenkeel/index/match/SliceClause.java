package io.evenkeel.index.match;

import io.evenkeel.index.segment.Segment;
import io.evenkeel.query.plan.Node;

/** The slots of a {@link Node.Slice}. */
final class SliceClause extends Filter {
  private final Node.Slice slice;
  private final Segment segment;

  SliceClause(Node.Slice slice, Segment segment, Scratch scratch) {
    super(scratch);
    this.slice = slice;
    this.segment = segment;
  }

  @Override
  protected int keep(int[] slots, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      slots[kept] = slots[i];
      kept += Math.floorMod(segment.tieBreak(slots[i]), slice.count()) == slice.number() ? 1 : 0;
    }
    return kept;
  }
}
