package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LastSegmentTest {
  private static final long MILLI = 1_000_000;
  private static final long CAME_NANOS = 1_000 * MILLI;

  private long nowNanos = CAME_NANOS + 50 * MILLI;

  @ParameterizedTest
  @CsvSource({"300, 0", "0, 300"})
  void aStallWhileTheKernelIsAskedMisdatesNothing(long millisBefore, long millisAfter) {
    LastSegment last =
        LastSegment.measure(
            () -> nowNanos,
            () -> {
              nowNanos += millisBefore * MILLI;
              ByteBuffer info = ByteBuffer.allocate(256).order(ByteOrder.nativeOrder());
              info.putInt(LastSegment.LAST_DATA_RECV, (int) ((nowNanos - CAME_NANOS) / MILLI));
              nowNanos += millisAfter * MILLI;
              return info.putLong(LastSegment.BYTES_RECEIVED, 1);
            });

    assertThat(CAME_NANOS).isBetween(last.earliestNanos(), last.latestNanos());
  }
}
