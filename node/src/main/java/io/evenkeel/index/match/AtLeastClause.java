package io.evenkeel.index.match;

import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Script;
import io.evenkeel.query.script.SearchScript.Use;

/** The matches of a query whose scores reach the whole number that a script gives each. */
final class AtLeastClause extends Filter {
  private final Clause query;
  private final SegmentScript required;

  AtLeastClause(Clause query, Script required, Segment segment, Scratch scratch) {
    super(MAY_FAIL, 0, scratch);
    this.query = query;
    this.required = new SegmentScript(required, Use.NUMBER, segment, scratch);
  }

  @Override
  public void match(Slots in, Slots out) {
    query.match(in, out);
    super.match(out, out);
  }

  @Override
  protected int keep(int[] slots, int count) {
    var mark = scratch.mark();
    float[] scores = scratch.floats.take();
    query.score(slots, count, scores);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      slots[kept] = slots[i];
      kept += (long) scores[i] >= (long) required.at(slots[i]).number(0, false) ? 1 : 0;
    }
    scratch.release(mark);
    return kept;
  }
}
