package io.evenkeel.index.match;

import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;

/** A part of the Earth, which judges boxes and points 64 at a time. One thread uses it. */
public abstract sealed class Area permits Circle, Rectangle {
  /** A bit for each of the 64 boxes from {@code at} that may have a point within. */
  abstract long touched(int[] boxes, int at);

  /** A bit for each of them that is surely within, all of it. */
  abstract long surrounded(int[] boxes, int at);

  /**
   * Those of the wanted bits whose encoded points, counted from {@code from}, are within.
   *
   * @param room for a block of boxes
   */
  abstract long within(long[] points, int from, long wanted, int[] room);

  /** Lets a field that has no boxes rule out what it can. */
  abstract void near(NumberField field, Slots in, Slots out);
}
