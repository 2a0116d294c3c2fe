package io.evenkeel.index.match;

import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;

/**
 * The slots with a point in an area. It works in two steps. First of all clauses, whole words are
 * ruled out by their boxes. Nearly last, the points are read, in words that the edge passes
 * through.
 */
public final class AreaClause extends Clause {
  /**
   * With this many candidates in a word, it is quicker to judge all its points than to list them.
   */
  private static final int CROWD = 16;

  private final NumberField field;
  private final Area area;
  private final Scratch scratch;

  private AreaClause(NumberField field, Area area, Scratch scratch) {
    super(READS_EVERY_VALUE, 0);
    this.scratch = scratch;
    this.field = field;
    this.area = area;
  }

  public static Clause of(NumberField field, Area area, Scratch scratch) {
    var exact = new AreaClause(field, area, scratch);
    return AllOf.of(exact.new Near(), exact);
  }

  private final class Near extends Clause {

    Near() {
      super(FIRST, 0);
    }

    @Override
    public void match(Slots in, Slots out) {
      Boxes boxes = field.boxes();
      if (boxes == null) {
        area.near(field, in, out);
        return;
      }
      long used = 0;
      long runs = in.runs == 1 ? 1 : area.touched(boxes.runs(), 0, in.runs);
      for (; runs != 0; runs &= runs - 1) {
        int run = Slots.lowest(runs);
        long near = area.touched(boxes.words(), run * Boxes.BLOCK, in.summaries[run]);
        used |= near == 0 ? 0 : out.copyRun(in, run, near);
      }
      out.runs = used;
    }
  }

  @Override
  public void match(Slots in, Slots out) {
    var mark = scratch.mark();
    int[] slots = scratch.ints.take();
    int[] spare = scratch.ints.take();
    int[] room = scratch.ints.take();
    Boxes boxes = field.boxes();
    out.set(in);
    long inner = boxes != null && out.isWide() ? area.surrounded(boxes.runs(), 0, out.runs) : 0;
    long changed = 0;
    int listed = 0;
    for (long runs = out.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      long edge = out.summaries[run];
      if (boxes != null) {
        boolean whole = (inner & 1L << run) != 0;
        edge &=
            ~(boxes.complete()[run]
                & (whole ? -1 : area.surrounded(boxes.words(), run * Boxes.BLOCK, edge)));
      }
      changed |= Slots.bit(edge, run);
      listed = out.list(run, edge & ~judgeCrowded(out, run, edge, spare, room), slots, listed);
      if (listed >= Slots.RUN) {
        judge(slots, listed, out, spare, room);
        listed = 0;
      }
    }
    judge(slots, listed, out, spare, room);
    for (out.runs &= ~changed; changed != 0; changed &= changed - 1) {
      out.runs |= out.summarise(Slots.lowest(changed));
    }
    scratch.release(mark);
  }

  /** Of some words of a run, settles those that have many candidates, and returns them. */
  private long judgeCrowded(Slots set, int run, long words, int[] slots, int[] room) {
    long crowded = 0;
    int count = 0;
    for (long left = words; left != 0; left &= left - 1) {
      int word = (run << 6) + Slots.lowest(left);
      if (Long.bitCount(set.words[word]) >= CROWD) {
        crowded |= 1L << word;
        int last = Long.SIZE - 1 - Long.numberOfLeadingZeros(set.words[word]);
        for (int i = 0; i < Long.SIZE; i++) {
          slots[count + i] = (word << 6) + i;
        }
        count += last + 1;
      }
    }
    if (count == 0 || !field.soleValues(slots, count, scratch.longs)) {
      return 0;
    }
    scratch.budget.spend(count / 16);
    int from = 0;
    for (long left = crowded; left != 0; left &= left - 1) {
      int word = (run << 6) + Slots.lowest(left);
      long candidates = set.words[word];
      set.words[word] = area.within(scratch.longs, from, candidates, room);
      from += Long.SIZE - Long.numberOfLeadingZeros(candidates);
    }
    return crowded;
  }

  /** Clears the bits of those of some slots that have no point within. */
  private void judge(int[] slots, int count, Slots set, int[] spare, int[] room) {
    scratch.budget.spend(count / 4);
    boolean sole = field.soleValues(slots, count, scratch.longs);
    for (int i = 0; i < count; i++) {
      set.words[slots[i] >>> 6] = 0;
    }
    if (sole) {
      addWithin(slots, count, set, room);
      return;
    }
    int listed = 0;
    for (int i = 0; i < count; i++) {
      for (int index = field.start(slots[i]), end = field.end(slots[i]); index < end; index++) {
        spare[listed] = slots[i];
        scratch.longs[listed++] = field.value(index);
        if (listed == Slots.RUN) {
          addWithin(spare, listed, set, room);
          scratch.budget.spend(listed / 4);
          listed = 0;
        }
      }
    }
    addWithin(spare, listed, set, room);
  }

  /** Sets the bits of the slots whose points in {@code scratch.longs} are within. */
  private void addWithin(int[] slots, int count, Slots set, int[] room) {
    for (int from = 0; from < count; from += Long.SIZE) {
      int length = Math.min(Long.SIZE, count - from);
      long within = area.within(scratch.longs, from, -1L >>> -length, room);
      for (int i = 0; i < length; i++) {
        set.words[slots[from + i] >>> 6] |= ((within >>> i) & 1) << slots[from + i];
      }
    }
  }
}
