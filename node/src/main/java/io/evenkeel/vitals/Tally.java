package io.evenkeel.vitals;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/**
 * A router's searches, or its writes, over one period. Percentiles cannot be added up, so the whole
 * histogram of the requests' microseconds travels.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Tally(long all, long failed, byte[] packedMicros) {
  public static Tally of(long all, long failed, Histogram micros) {
    var buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoByteBuffer(buffer);
    return new Tally(all, failed, Arrays.copyOf(buffer.array(), length));
  }

  Histogram micros() {
    return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(packedMicros), 0);
  }
}
