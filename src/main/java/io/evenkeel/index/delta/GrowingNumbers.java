package io.evenkeel.index.delta;

import io.evenkeel.index.segment.NumberField;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** A number or place field of a delta. */
final class GrowingNumbers {
  /** Its objects and the headers of its arrays, with a view of them and their entries in maps. */
  private static final int BYTES_PER_FIELD = 320;

  private final boolean points;
  private final Holders holders = new Holders();

  /** By rank among the holders. */
  private int[] starts = {0};

  private long[] values = {};
  private long weighedBytes;

  GrowingNumbers(boolean points) {
    this.points = points;
  }

  /** Takes the values of a slot that is above all earlier ones, and adds what they weigh. */
  void add(int slot, long[] given, Commons commons) {
    int rank = holders.add(slot);
    int start = starts[rank];
    int end = start + given.length;
    starts = ArrayUtil.grow(starts, rank + 2);
    starts[rank + 1] = end;
    values = ArrayUtil.grow(values, end);
    System.arraycopy(given, 0, values, start, given.length);
    Arrays.sort(values, start, end);
    commons.takeHeap(heapBytes() - weighedBytes);
    weighedBytes = heapBytes();
  }

  private long heapBytes() {
    return BYTES_PER_FIELD + holders.heapBytes() + 4L * starts.length + 8L * values.length;
  }

  NumberField view() {
    return new View(this);
  }

  private static final class View extends NumberField {
    private final boolean points;
    private final int[] starts;
    private final long[] values;
    private final Holders holders;

    View(GrowingNumbers field) {
      points = field.points;
      starts = field.starts;
      values = field.values;
      holders = field.holders.copy();
    }

    @Override
    public boolean holdsPoints() {
      return points;
    }

    @Override
    public int start(int slot) {
      return starts[holders.rank(slot)];
    }

    @Override
    public int end(int slot) {
      return start(slot + 1);
    }

    @Override
    public long value(int index) {
      return values[index];
    }
  }
}
