package io.evenkeel.index.segment;

import org.jspecify.annotations.Nullable;

/**
 * A number, date or place field of one segment. Its values are stored numbers or encoded points.
 * Those of a slot have the indexes from {@link #start} up to {@link #end}, in ascending order.
 */
public abstract class NumberField {
  public abstract boolean holdsPoints();

  public abstract int start(int slot);

  public abstract int end(int slot);

  public abstract long value(int index);

  /** If it knows that every slot has exactly one value, it writes those of some, and says so. */
  public boolean soleValues(int[] slots, int count, long[] out) {
    return false;
  }

  /**
   * Sets {@code out} to the slots of {@code in} that have a point in a box, and perhaps others. The
   * sides are encoded as points are. If west is above east, the box crosses the date line.
   */
  public void near(int south, int north, int west, int east, Slots in, Slots out) {
    out.set(in);
  }

  /** Only a base has bins, and only where no listing has several numbers. */
  public @Nullable Bins bins() {
    return null;
  }

  /** Only a base has boxes, and only for points that are not sparse. */
  public @Nullable Boxes boxes() {
    return null;
  }
}
