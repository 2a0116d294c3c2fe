package io.evenkeel.index.match;

import io.evenkeel.index.segment.Balls;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;

/**
 * The slots with a point in a circle. It works in two steps. First of all clauses, whole words are
 * ruled out by their balls. Nearly last, the points are read, in words that the edge passes
 * through.
 */
public final class CircleClause extends Filter {
  private final NumberField field;
  private final Circle circle;

  private CircleClause(NumberField field, Circle circle, Scratch scratch) {
    super(scratch);
    this.field = field;
    this.circle = circle;
  }

  public static Clause of(NumberField field, Circle circle, Scratch scratch) {
    Balls balls = field.balls();
    var exact = new CircleClause(field, circle, scratch);
    return balls == null ? exact : AllOf.of(new Near(balls, circle), exact);
  }

  private static final class Near extends Clause {
    private final Balls balls;
    private final Circle circle;

    Near(Balls balls, Circle circle) {
      super(FIRST, 0);
      this.balls = balls;
      this.circle = circle;
    }

    @Override
    public void match(Slots in, Slots out) {
      long used = 0;
      long runs = in.runs & (in.runs == 1 ? 1 : circle.touched(balls.runs(), 0));
      for (; runs != 0; runs &= runs - 1) {
        int run = Slots.lowest(runs);
        long near = circle.touched(balls.words(), run * Balls.BLOCK);
        used |= out.copyRun(in, run, near);
      }
      out.runs = used;
    }
  }

  /** Leaves out the words in which every slot has a point within. */
  @Override
  void doubt(Slots candidates, Slots doubtful) {
    Balls balls = field.balls();
    long used = 0;
    for (long runs = candidates.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      long within =
          balls == null
              ? 0
              : balls.complete()[run] & circle.surrounded(balls.words(), run * Balls.BLOCK);
      used |= doubtful.copyRun(candidates, run, ~within);
    }
    doubtful.runs = used;
  }

  @Override
  protected int keep(int[] slots, int count) {
    int mark = scratch.floats.mark();
    float[] nearest = scratch.floats.take();
    field.squaredChords(slots, count, circle.x, circle.y, circle.z, nearest);
    float inner = circle.inner * circle.inner;
    float outer = circle.outer * circle.outer;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      int surely = Float.floatToRawIntBits(nearest[i] - inner) >>> 31;
      int perhaps = Float.floatToRawIntBits(nearest[i] - outer) >>> 31;
      slots[kept] = slot;
      kept += surely != perhaps && hasPointWithin(slot) ? 1 : surely;
    }
    scratch.floats.release(mark);
    return kept;
  }

  private boolean hasPointWithin(int slot) {
    for (int index = field.start(slot); index < field.end(slot); index++) {
      scratch.budget.spend(1);
      if (circle.contains(field.value(index))) {
        return true;
      }
    }
    return false;
  }
}
