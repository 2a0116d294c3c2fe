package io.evenkeel.index.match;

import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;

/** A part of the Earth, which judges boxes and points 64 at a time. One thread uses it. */
public abstract sealed class Area permits Circle, Rectangle {
  /** Those of the wanted bits whose boxes, of the 64 from {@code at}, may have a point within. */
  abstract long touched(int[] boxes, int at, long wanted);

  /** The same for boxes that are surely within, all of them. */
  abstract long surrounded(int[] boxes, int at, long wanted);

  /**
   * Those of the wanted bits whose encoded points, counted from {@code from}, are within.
   *
   * @param room for a block of boxes
   */
  abstract long within(long[] points, int from, long wanted, int[] room);

  /** Lets a field that has no boxes rule out what it can. */
  abstract void near(NumberField field, Slots in, Slots out);
}
