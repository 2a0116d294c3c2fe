package io.evenkeel.index.segment;

/** A set's slots as a list, a few runs at a time. */
public final class Batch {
  /** An array with an entry for each slot of a batch needs this length. */
  public static final int CAPACITY = 2 * Slots.RUN + Slots.LIST_SPARE;

  public final int[] slots = new int[CAPACITY];
  public int count;

  /** Lists the first of some of the set's runs, and returns those that are left. */
  public long fill(Slots set, long runs) {
    return fill(set, runs, Slots.RUN);
  }

  /** The same, but it stops at the run that brings it to {@code enough}, which is a run at most. */
  public long fill(Slots set, long runs, int enough) {
    long left = runs;
    for (count = 0; left != 0 && count < enough; left &= left - 1) {
      count = set.list(Slots.lowest(left), slots, count);
    }
    return left;
  }
}
