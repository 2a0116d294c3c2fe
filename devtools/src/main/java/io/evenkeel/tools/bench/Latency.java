package io.evenkeel.tools.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Percentiles, and the histogram of microseconds that they came from, so that parts merge. */
public record Latency(
    long count, double p50Millis, double p99Millis, double maxMillis, String histogram) {

  static Latency of(Histogram micros) {
    var buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return new Latency(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3,
        Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
  }

  Latency merge(Latency other) {
    var sum = new Histogram(3);
    sum.add(decode());
    sum.add(other.decode());
    return of(sum);
  }

  private Histogram decode() {
    try {
      var bytes = ByteBuffer.wrap(Base64.getDecoder().decode(histogram));
      return Histogram.decodeFromCompressedByteBuffer(bytes, 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("A result file holds a damaged histogram.", e);
    }
  }
}
