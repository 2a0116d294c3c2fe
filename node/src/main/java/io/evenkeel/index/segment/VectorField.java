package io.evenkeel.index.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A vector field of one segment. Each slot's vector is there twice: as floats, and {@link
 * Quantized} to a quarter the size.
 */
public abstract class VectorField {
  private final int dimension;
  private final boolean full;

  protected VectorField(int dimension, boolean full) {
    this.dimension = dimension;
    this.full = full;
  }

  public final int dimension() {
    return dimension;
  }

  /** Whether every slot has a vector. */
  public final boolean isFull() {
    return full;
  }

  public abstract boolean has(int slot);

  /** The address of the quantized of a slot that has a vector. */
  public abstract long quantized(int slot);

  /** The address of its floats. */
  public abstract long floats(int slot);

  public final float[] read(int slot) {
    float[] vector = new float[dimension()];
    read(slot, vector);
    return vector;
  }

  public final void read(int slot, float[] into) {
    MemorySegment.copy(
        Quantized.MEMORY,
        ValueLayout.JAVA_FLOAT_UNALIGNED,
        Memory.checked(floats(slot), Float.BYTES * into.length),
        into,
        0,
        into.length);
  }
}
