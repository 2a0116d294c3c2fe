package io.evenkeel.index.rank;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import java.util.List;

/** Orders by the distance from the nearest, or the farthest, of several origins. */
final class ByDistances extends Measure {
  private final List<ByDistance> each;
  private final boolean useMax;
  private final Scratch scratch;

  ByDistances(SortKey.Distances key, boolean onPlane, Segment segment, Scratch scratch) {
    this.scratch = scratch;
    useMax = key.each().getFirst().useMax();
    each =
        key.each().stream()
            .map(one -> new ByDistance(one, onPlane, segment.numbers(one.field()), scratch))
            .toList();
  }

  @Override
  long number(int slot, float score) {
    long picked = each.getFirst().number(slot, score);
    for (int i = 1; i < each.size(); i++) {
      long next = each.get(i).number(slot, score);
      picked = useMax ? Math.max(picked, next) : Math.min(picked, next);
    }
    scratch.budget.spend(each.size());
    return picked;
  }

  /** Keeps the matches that are near enough to any origin. */
  @Override
  void keepUpTo(SortValue last, Slots matches) {
    int mark = scratch.sets.mark();
    Slots kept = scratch.sets.take();
    Slots near = scratch.sets.take();
    kept.clear();
    for (ByDistance origin : each) {
      near.set(matches);
      origin.keepUpTo(last, near);
      kept.or(near);
    }
    matches.set(kept);
    scratch.sets.release(mark);
  }
}
