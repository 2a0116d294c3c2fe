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

  /** The square of the straight distance from a point to a place, on a sphere of radius 1. */
  protected abstract float squaredChord(int index, float x, float y, float z);

  /** Writes that for each slot's nearest point. A slot without one is farther than any. */
  public void squaredChords(int[] slots, int count, float x, float y, float z, float[] out) {
    for (int i = 0; i < count; i++) {
      float nearest = Float.MAX_VALUE;
      for (int index = start(slots[i]), end = end(slots[i]); index < end; index++) {
        nearest = Math.min(nearest, squaredChord(index, x, y, z));
      }
      out[i] = nearest;
    }
  }

  /** Only a base has bins, and only where no listing has several numbers. */
  public @Nullable Bins bins() {
    return null;
  }

  /** Only a base has balls, and only for points. */
  public @Nullable Balls balls() {
    return null;
  }
}
