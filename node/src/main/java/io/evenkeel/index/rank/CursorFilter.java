package io.evenkeel.index.rank;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Filter;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortValue;
import java.util.List;

/** Keeps those of a query's matches that follow the plan's cursor, which it must have. */
public final class CursorFilter extends Filter {
  private final Plan plan;
  private final Clause query;
  private final List<Measure> measures;
  private final float[] scores;

  public CursorFilter(Plan plan, Segment segment, Clause query, Scratch scratch) {
    super(scratch);
    this.plan = plan;
    this.query = query;
    measures = plan.sort().stream().map(key -> Measure.of(key, segment, query, scratch)).toList();
    scores = scratch.floats.take();
  }

  @Override
  protected int keep(int[] slots, int count) {
    if (plan.scored() && count > 0) {
      query.score(slots, count, scores);
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (follows(slots[i], scores[i])) {
        slots[kept++] = slots[i];
      }
    }
    return kept;
  }

  private boolean follows(int slot, float score) {
    int order = 0;
    for (int key = 0; order == 0 && key < measures.size(); key++) {
      Measure measure = measures.get(key);
      var value = new SortValue(measure.number(slot, score), measure.text(slot));
      order = plan.sort().get(key).compare(value, plan.after().get(key));
    }
    return order > 0;
  }
}
