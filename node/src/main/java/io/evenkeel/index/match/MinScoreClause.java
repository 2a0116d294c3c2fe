package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;

/** The matches of a query that score at least so much. It must score them to know. */
final class MinScoreClause extends Filter {
  private final Clause query;
  private final float least;
  private final boolean scored;

  MinScoreClause(Clause query, Node.MinScore node, boolean scored, Scratch scratch) {
    super(Nodes.mayFail(node) ? MAY_FAIL : ASKS_LUCENE, scored ? query.ceiling : 0, scratch);
    this.query = query;
    least = node.least();
    this.scored = scored;
  }

  @Override
  public void match(Slots in, Slots out) {
    query.match(in, out);
    if (!out.isEmpty()) {
      query.keepReaching(least, out);
    }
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
      kept += scores[i] >= least ? 1 : 0;
    }
    scratch.release(mark);
    return kept;
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    if (scored) {
      query.score(slots, count, out);
    } else {
      super.score(slots, count, out);
    }
  }

  @Override
  public void keepReaching(float target, Slots slots) {
    if (scored) {
      query.keepReaching(target, slots);
    }
  }
}
