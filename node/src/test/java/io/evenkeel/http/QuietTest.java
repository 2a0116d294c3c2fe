package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class QuietTest {
  private static final long CAME_NANOS = 1_000;

  private long nowNanos = CAME_NANOS;
  private long stallNanos = Duration.ofMillis(300).toNanos();

  @Test
  void aStallBeforeTheKernelAnswersDoesNotBackdateTheBytes() {
    var quiet = DatedReads.Quiet.measure(() -> nowNanos, this::stallOnceAndAnswer);

    assertThat(quiet.atNanos() - quiet.forNanos()).isEqualTo(CAME_NANOS);
  }

  private Duration stallOnceAndAnswer() {
    nowNanos += stallNanos;
    stallNanos = 0;
    return Duration.ofNanos(nowNanos - CAME_NANOS);
  }
}
