package io.evenkeel.index.delta;

import io.evenkeel.index.base.GrowingBins;
import io.evenkeel.index.base.Region;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** A number or place field of a delta. */
final class GrowingNumbers {
  /** Its objects and the headers of its arrays, with a view of them and their entries in maps. */
  private static final int BYTES_PER_FIELD = 320;

  /** Fewer values are as quickly read one by one. */
  private static final int LEAST_WITH_BINS = 64;

  private final boolean points;
  private final Holders holders = new Holders();

  /** By rank among the holders. */
  private int[] starts = {0};

  private long[] values = {};
  private final Grid grid = new Grid();
  private @Nullable GrowingBins bins;

  /** Whether each holder has exactly one value. */
  private boolean single = true;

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
    single &= given.length == 1;
    if (points) {
      grid.add(slot, given);
    }
    commons.takeHeap(heapBytes() - weighedBytes);
    weighedBytes = heapBytes();
  }

  private long heapBytes() {
    return BYTES_PER_FIELD
        + holders.heapBytes()
        + grid.heapBytes()
        + 4L * starts.length
        + 8L * values.length;
  }

  /** The field as it is now, in a delta of that many slots. */
  NumberField view(Region region, int slots) {
    var plain = new View(this, slots);
    if (points || !single || holders.count() < LEAST_WITH_BINS) {
      return plain;
    }
    if (bins == null || !bins.hasRoomFor(slots)) {
      bins = new GrowingBins(region, plain, slots);
    }
    return bins.view(plain, slots);
  }

  private static final class View extends NumberField {
    private final boolean points;
    private final int[] starts;
    private final long[] values;
    private final Holders holders;
    private final Grid grid;
    private final boolean full;

    View(GrowingNumbers field, int slots) {
      grid = field.grid.copy();
      full = field.single && field.holders.count() == slots;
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

    @Override
    public boolean soleValues(int[] slots, int count, long[] out) {
      for (int i = 0; full && i < count; i++) {
        out[i] = values[slots[i]];
      }
      return full;
    }

    @Override
    public void near(int south, int north, int west, int east, Slots in, Slots out) {
      grid.near(south, north, west, east, in, out);
    }
  }
}
