package io.evenkeel.index.segment;

import static java.nio.ByteOrder.nativeOrder;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The loop over a {@link Quantized} vector's bytes, by the rules in {@link Vectors}. */
final class QuantizedVectors {
  private static final VectorSpecies<Float> FLOATS =
      FloatVector.SPECIES_PREFERRED.length() >= 16
          ? FloatVector.SPECIES_512
          : FloatVector.SPECIES_256;

  private static final VectorSpecies<Byte> BYTES =
      VectorShape.forBitSize(Byte.SIZE * FLOATS.length()).withLanes(byte.class);
  private static final Class<? extends FloatVector> FLOAT_VECTOR =
      FloatVector.zero(FLOATS).getClass();

  /**
   * With narrower vectors, Java imitates the widening of bytes far more slowly than a plain loop.
   */
  static final boolean ARE_WIDE_ENOUGH = FloatVector.SPECIES_PREFERRED.length() >= FLOATS.length();

  private QuantizedVectors() {}

  /**
   * Writes the dot products of some floats with as many signed bytes at each of four addresses,
   * whose indexes are {@code apart}. Four streams keep the memory busy, where one does not.
   */
  static void products(float[] floats, long[] addresses, int first, int apart, float[] out) {
    long at0 = Memory.checked(addresses[first] + Quantized.HEADER, floats.length);
    long at1 = Memory.checked(addresses[first + apart] + Quantized.HEADER, floats.length);
    long at2 = Memory.checked(addresses[first + 2 * apart] + Quantized.HEADER, floats.length);
    long at3 = Memory.checked(addresses[first + 3 * apart] + Quantized.HEADER, floats.length);
    FloatVector sum0 = FloatVector.zero(FLOATS);
    FloatVector sum1 = sum0;
    FloatVector sum2 = sum0;
    FloatVector sum3 = sum0;
    for (int i = 0; i < floats.length; i += FLOATS.length()) {
      FloatVector own = FloatVector.fromArray(FLOATS, floats, i);
      sum0 =
          FLOAT_VECTOR
              .cast(sum0)
              .add(
                  own.mul(
                      ByteVector.fromMemorySegment(BYTES, Quantized.MEMORY, at0 + i, nativeOrder())
                          .convertShape(VectorOperators.B2F, FLOATS, 0)));
      sum1 =
          FLOAT_VECTOR
              .cast(sum1)
              .add(
                  own.mul(
                      ByteVector.fromMemorySegment(BYTES, Quantized.MEMORY, at1 + i, nativeOrder())
                          .convertShape(VectorOperators.B2F, FLOATS, 0)));
      sum2 =
          FLOAT_VECTOR
              .cast(sum2)
              .add(
                  own.mul(
                      ByteVector.fromMemorySegment(BYTES, Quantized.MEMORY, at2 + i, nativeOrder())
                          .convertShape(VectorOperators.B2F, FLOATS, 0)));
      sum3 =
          FLOAT_VECTOR
              .cast(sum3)
              .add(
                  own.mul(
                      ByteVector.fromMemorySegment(BYTES, Quantized.MEMORY, at3 + i, nativeOrder())
                          .convertShape(VectorOperators.B2F, FLOATS, 0)));
    }
    out[first] = FLOAT_VECTOR.cast(sum0).reduceLanes(VectorOperators.ADD);
    out[first + apart] = FLOAT_VECTOR.cast(sum1).reduceLanes(VectorOperators.ADD);
    out[first + 2 * apart] = FLOAT_VECTOR.cast(sum2).reduceLanes(VectorOperators.ADD);
    out[first + 3 * apart] = FLOAT_VECTOR.cast(sum3).reduceLanes(VectorOperators.ADD);
  }
}
