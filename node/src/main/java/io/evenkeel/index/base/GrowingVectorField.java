package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Quantized;
import io.evenkeel.index.segment.VectorField;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** A vector field of a delta. Each quantized vector lies in the region, just before its floats. */
public final class GrowingVectorField {
  private final Region region;
  private final int dimension;

  /** An int for each slot below {@link #end}: the place of its vector, or 0. */
  private final Region.Array places;

  private int end;
  private int count;

  public GrowingVectorField(Region region, int dimension) {
    this.region = region;
    this.dimension = dimension;
    places = region.new Array();
  }

  /** Takes the vector of a slot that is above all earlier ones. */
  public void add(int slot, float[] vector) {
    if (vector.length != dimension) {
      throw new IllegalArgumentException(
          "a field of " + dimension + " dimensions got " + vector.length);
    }
    byte[] quantized = Quantized.of(vector);
    long place = region.take(quantized.length + (long) Float.BYTES * dimension, Long.BYTES);
    long address = region.start() + place;
    MemorySegment.copy(
        quantized, 0, Quantized.MEMORY, ValueLayout.JAVA_BYTE, address, quantized.length);
    MemorySegment.copy(
        vector,
        0,
        Quantized.MEMORY,
        ValueLayout.JAVA_FLOAT_UNALIGNED,
        address + quantized.length,
        dimension);
    end = slot + 1;
    count++;
    Memory.put32(places.reserve(4L * end) + 4L * slot, (int) place);
  }

  /** The field as it is now, in a delta of that many slots. */
  public VectorField view(int slots) {
    long start = region.start();
    long bySlot = places.address();
    int known = end;
    return new VectorField(dimension, count == slots) {
      @Override
      public boolean has(int slot) {
        return slot < known && quantized(slot) != start;
      }

      @Override
      public long quantized(int slot) {
        return start + Memory.i32(bySlot + 4L * slot);
      }

      @Override
      public long floats(int slot) {
        return quantized(slot) + Quantized.bytes(dimension());
      }
    };
  }
}
