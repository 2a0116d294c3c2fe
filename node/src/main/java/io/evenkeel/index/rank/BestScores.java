package io.evenkeel.index.rank;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Collector;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortValue;

/** Collects one segment's hits when the highest score comes first. */
final class BestScores extends Collector {

  private final Row.Source source;
  private final Clause query;
  private final Slots unscored;
  private final Contenders contenders;
  private final boolean byScoreAlone;
  private float bar;

  /**
   * Starts on the query's matches, which it uses up.
   *
   * @param byScoreAlone whether every match counts, and equal scores go by their tie-breaks
   */
  BestScores(
      Row.Source source,
      Clause query,
      Slots matches,
      Contenders contenders,
      int wanted,
      boolean byScoreAlone,
      Scratch scratch) {
    super(wanted, scratch);
    this.source = source;
    this.query = query;
    this.contenders = contenders;
    this.byScoreAlone = byScoreAlone;
    unscored = matches;
    raiseBar();
  }

  private void raiseBar() {
    SortValue last = contenders.last();
    bar = last == null ? 0 : (float) last.asDouble();
  }

  @Override
  protected float bar() {
    return bar;
  }

  @Override
  protected void offer(int[] slots, int count) {
    int fresh = unscored.takeOut(slots, count);
    if (fresh > 0) {
      int mark = scratch.floats.mark();
      float[] scores = scratch.floats.take();
      scratch.budget.spend(fresh / 8);

      query.score(slots, fresh, scores);
      contenders.offer(source, slots, scores, fresh);
      scratch.floats.release(mark);
      raiseBar();
    }
  }

  @Override
  protected void offerTied(Slots set, int count, float score) {
    int mark = scratch.sets.mark();
    offerAll(
        byScoreAlone
            ? source.shown().segment().tieLeaders().first(wanted, set, count, scratch.sets.take())
            : set,
        score);
    scratch.sets.release(mark);
  }
}
