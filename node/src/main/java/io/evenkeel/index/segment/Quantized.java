package io.evenkeel.index.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A vector rounded to a byte for each number, after a header. The header has the vector's length,
 * what one step of a byte stands for as a part of that length, and the <em>error</em>: the most by
 * which a cosine that is worked out from the bytes can be off.
 */
public final class Quantized {
  @SuppressWarnings("restricted")
  public static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final int STEP = Double.BYTES;
  private static final int ERROR = STEP + Float.BYTES;
  static final int HEADER = ERROR + Float.BYTES;

  /** The bytes are padded to a multiple of this, the most floats in a processor's vector. */
  private static final int BLOCK = 16;

  private Quantized() {}

  private static int padded(int dimension) {
    return Math.ceilDiv(dimension, BLOCK) * BLOCK;
  }

  public static int bytes(int dimension) {
    return HEADER + padded(dimension);
  }

  public static double length(float[] vector) {
    double squares = 0;
    for (double value : vector) {
      squares += value * value;
    }
    return Math.sqrt(squares);
  }

  /** The vector at a length of 1, as {@link #mostCosines} takes it. */
  public static float[] direction(float[] vector) {
    double length = length(vector);
    float[] direction = new float[padded(vector.length)];
    for (int i = 0; i < vector.length && length > 0; i++) {
      direction[i] = (float) (vector[i] / length);
    }
    return direction;
  }

  public static byte[] of(float[] vector) {
    float[] direction = direction(vector);
    float largest = Float.MIN_NORMAL;
    for (float value : direction) {
      largest = Math.max(largest, Math.abs(value));
    }
    float step = largest / Byte.MAX_VALUE;
    ByteBuffer quantized = ByteBuffer.allocate(bytes(vector.length)).order(ByteOrder.nativeOrder());
    double squares = 0;
    for (int i = 0; i < vector.length; i++) {
      int steps = Math.round(direction[i] / step);
      double lost = direction[i] - (double) steps * step;
      squares += lost * lost;
      quantized.put(HEADER + i, (byte) steps);
    }
    // By the Cauchy-Schwarz inequality, and with room for the rounding of each float in a sum.
    double error = Math.sqrt(squares) + (vector.length + 16) * 0x1p-23;
    return quantized.putDouble(length(vector)).putFloat(step).putFloat((float) error).array();
  }

  public static double lengthAt(long quantized) {
    return MEMORY.get(ValueLayout.JAVA_DOUBLE_UNALIGNED, Memory.checked(quantized, HEADER));
  }

  /**
   * Writes the most that the cosine between a direction and each of some quantized vectors can be.
   * Both arrays need three spare entries.
   */
  public static void mostCosines(float[] direction, long[] quantized, int count, float[] out) {
    int quarter = Math.ceilDiv(count, 4);
    Arrays.fill(quantized, count, 4 * quarter, quantized[0]);
    for (int i = 0; i < quarter && QuantizedVectors.ARE_WIDE_ENOUGH; i++) {
      QuantizedVectors.products(direction, quantized, i, quarter, out);
    }
    for (int i = 0; i < count; i++) {
      float product = QuantizedVectors.ARE_WIDE_ENOUGH ? out[i] : product(direction, quantized[i]);
      out[i] =
          product * MEMORY.get(ValueLayout.JAVA_FLOAT_UNALIGNED, quantized[i] + STEP)
              + MEMORY.get(ValueLayout.JAVA_FLOAT_UNALIGNED, quantized[i] + ERROR);
    }
  }

  private static float product(float[] direction, long quantized) {
    byte[] bytes =
        MEMORY.asSlice(quantized + HEADER, direction.length).toArray(ValueLayout.JAVA_BYTE);
    float sum = 0;
    for (int i = 0; i < direction.length; i++) {
      sum += direction[i] * bytes[i];
    }
    return sum;
  }
}
