package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;

/** The matches of a query that score at least so much. It must score them to know. */
final class MinScoreClause extends Clause {
  private final Clause query;
  private final float least;
  private final boolean scored;
  private final Scratch scratch;

  MinScoreClause(Clause query, float least, boolean scored, Scratch scratch) {
    super(query.runs, ASKS_LUCENE, scored ? query.ceiling : 0);
    this.query = query;
    this.least = least;
    this.scored = scored;
    this.scratch = scratch;
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    if ((query.runs >>> run & 1) == 0) {
      out.summary = 0;
      return;
    }
    query.match(run, in, out);
    if (!out.isEmpty()) {
      query.keepReaching(run, least, out);
    }
    var mark = scratch.mark();
    int[] slots = scratch.ints.take();
    float[] scores = scratch.floats.take();
    int count = out.list(run, slots, 0);
    scratch.budget.spend(count / 8);
    query.score(slots, count, scores);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      slots[kept] = slots[i];
      kept += scores[i] >= least ? 1 : 0;
    }
    out.set(slots, 0, kept);
    scratch.release(mark);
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
  public void keepReaching(int run, float target, Slots slots) {
    if (scored) {
      query.keepReaching(run, target, slots);
    }
  }
}
