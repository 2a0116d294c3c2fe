package io.evenkeel.index.delta;

import io.evenkeel.index.segment.Balls;
import io.evenkeel.index.segment.NumberField;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** A number or place field of a delta. */
final class GrowingNumbers {
  private final boolean points;
  private int[] starts = {0};
  private long[] values = {};
  private float[] coordinates = {};
  private int slots;

  GrowingNumbers(boolean points) {
    this.points = points;
  }

  /** Takes the values of a slot that is above all earlier ones, and returns the bytes they take. */
  long add(int slot, long[] given) {
    int start = starts[slots];
    int end = start + given.length;
    starts = ArrayUtil.grow(starts, slot + 2);
    Arrays.fill(starts, slots + 1, slot + 1, start);
    starts[slot + 1] = end;
    slots = slot + 1;
    values = ArrayUtil.grow(values, end);
    System.arraycopy(given, 0, values, start, given.length);
    Arrays.sort(values, start, end);
    if (points) {
      coordinates = ArrayUtil.grow(coordinates, 3 * end);
      for (int index = start; index < end; index++) {
        Balls.locate(values[index], coordinates, 3 * index);
      }
    }
    return given.length * (points ? 20L : 8L);
  }

  NumberField view() {
    return new View(this);
  }

  private static final class View extends NumberField {
    private final boolean points;
    private final int[] starts;
    private final long[] values;
    private final float[] coordinates;
    private final int slots;

    View(GrowingNumbers field) {
      points = field.points;
      starts = field.starts;
      values = field.values;
      coordinates = field.coordinates;
      slots = field.slots;
    }

    @Override
    public boolean holdsPoints() {
      return points;
    }

    @Override
    public int start(int slot) {
      return starts[Math.min(slot, slots)];
    }

    @Override
    public int end(int slot) {
      return start(slot + 1);
    }

    @Override
    public long value(int index) {
      return values[index];
    }

    @Override
    protected float squaredChord(int index, float x, float y, float z) {
      int at = 3 * index;
      return Balls.squared(coordinates[at] - x, coordinates[at + 1] - y, coordinates[at + 2] - z);
    }
  }
}
