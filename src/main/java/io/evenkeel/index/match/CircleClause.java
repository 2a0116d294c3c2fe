package io.evenkeel.index.match;

import io.evenkeel.index.segment.Balls;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;

/**
 * The slots with a point in a circle. It works in two steps. First of all clauses, whole words are
 * ruled out by their balls. Nearly last, the points are read, in words that the edge passes
 * through.
 */
public final class CircleClause extends Clause {
  private final NumberField field;
  private final Circle circle;
  private final Scratch scratch;

  private CircleClause(NumberField field, Circle circle, Scratch scratch) {
    super(-1, READS_EVERY_VALUE, 0);
    this.field = field;
    this.circle = circle;
    this.scratch = scratch;
  }

  public static Clause of(NumberField field, Circle circle, Scratch scratch) {
    Balls balls = field.balls();
    var exact = new CircleClause(field, circle, scratch);
    if (balls == null) {
      return exact;
    }
    return AllOf.of(new Near(balls, circle, scratch.margins), exact);
  }

  private static final class Near extends Clause {
    private final Balls balls;
    private final Circle circle;
    private final float[] margins;

    Near(Balls balls, Circle circle, float[] margins) {
      super(circle.touched(balls.runs(), 0, margins), -1, 0);
      this.balls = balls;
      this.circle = circle;
      this.margins = margins;
    }

    @Override
    public void match(int run, Slots in, Slots out) {
      long near = in.summary & circle.touched(balls.words(), run * Balls.BLOCK, margins);
      if (near != 0) {
        out.set(in);
      }
      out.summary = near;
    }
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    var mark = scratch.mark();
    Slots doubtful = scratch.sets.take();
    doubtful.set(in);
    doubtful.summary &= ~surrounded(run, in.summary);
    out.set(in);
    int[] slots = scratch.ints.take();
    int count = doubtful.list(run, slots, 0);
    float inner = circle.inner * circle.inner;
    float outer = circle.outer * circle.outer;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      long within = 0;
      for (int index = field.start(slot), end = field.end(slot); index < end; index++) {
        float squared = field.squaredChord(index, circle.x, circle.y, circle.z);
        int surely = Float.floatToRawIntBits(squared - inner) >>> 31;
        int perhaps = Float.floatToRawIntBits(squared - outer) >>> 31;
        within |= surely != perhaps && circle.contains(field.value(index)) ? 1 : surely;
      }
      doubtful.words[Slots.wordOf(slot)] &= ~(within << slot);
    }
    out.andNot(doubtful);
    scratch.release(mark);
  }

  /** Those of some words in which every slot has a point within. */
  private long surrounded(int run, long words) {
    Balls balls = field.balls();
    long whole = 0;
    if (balls != null) {
      for (long rest = words & balls.complete()[run]; rest != 0; rest &= rest - 1) {
        int word = Slots.lowest(rest);
        whole |= (circle.surrounds(balls.words(), run * Balls.BLOCK + word) ? 1L : 0) << word;
      }
    }
    return whole;
  }
}
