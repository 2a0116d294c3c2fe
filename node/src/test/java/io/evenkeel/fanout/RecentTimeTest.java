package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecentTimeTest {
  private static final long STRAINED_NANOS = Stride.LONGEST * Tick.NANOS;

  private long nowNanos;
  private final RecentTime time = new RecentTime(() -> nowNanos);

  @BeforeEach
  void answerSlowFrames() {
    for (int frame = 0; frame < 100; frame++) {
      time.add(2 * STRAINED_NANOS);
      nowNanos += 2 * STRAINED_NANOS;
    }
  }

  @Test
  void itHoldsWhileFramesKeepComing() {
    assertThat(time.nanos()).isGreaterThan(2 * STRAINED_NANOS * 99 / 100);
  }

  @Test
  void aSlowSpellIsForgottenInAFewIdleSeconds() {
    nowNanos += 300 * Tick.NANOS;
    assertThat(time.nanos()).isLessThan(Tick.NANOS);

    time.add(0);
    assertThat(time.nanos()).isLessThan(Tick.NANOS);
  }
}
