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
      FloatVector.SPECIES_PREFERRED.length() > 16
          ? FloatVector.SPECIES_512
          : FloatVector.SPECIES_PREFERRED;

  /** No processor vector has under eight bytes, so it may read four more than it uses. */
  private static final VectorSpecies<Byte> BYTES =
      VectorShape.forBitSize(Math.max(Long.SIZE, Byte.SIZE * FLOATS.length()))
          .withLanes(byte.class);

  private QuantizedVectors() {}

  /** The dot product of some floats and as many signed bytes at an address. */
  static float product(float[] floats, long bytes) {
    FloatVector even = FloatVector.zero(FLOATS);
    FloatVector odd = even;
    for (int i = 0; i < floats.length; i += 2 * FLOATS.length()) {
      int next = i + FLOATS.length();
      even =
          even.add(
              FloatVector.fromArray(FLOATS, floats, i)
                  .mul(
                      ByteVector.fromMemorySegment(
                              BYTES, Quantized.MEMORY, bytes + i, nativeOrder())
                          .convertShape(VectorOperators.B2F, FLOATS, 0)));
      odd =
          odd.add(
              FloatVector.fromArray(FLOATS, floats, next)
                  .mul(
                      ByteVector.fromMemorySegment(
                              BYTES, Quantized.MEMORY, bytes + next, nativeOrder())
                          .convertShape(VectorOperators.B2F, FLOATS, 0)));
    }
    return even.add(odd).reduceLanes(VectorOperators.ADD);
  }
}
