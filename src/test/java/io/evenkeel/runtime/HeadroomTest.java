package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HeadroomTest {
  private static final int TICKS_A_SECOND = 20;
  private static final long LATE = Duration.ofMillis(5).toNanos();

  private final Headroom headroom = new Headroom();

  @Test
  void itFallsToItsFloorIn27TicksAndIsBackInEightSeconds() {
    tick(27, LATE);
    assertThat(headroom.part()).isEqualTo(Headroom.LEAST);

    tick(8 * TICKS_A_SECOND, 100_000);
    assertThat(headroom.part()).isEqualTo(1);
  }

  @Test
  void oneLongPauseCostsLittle() {
    tick(1, Duration.ofSeconds(10).toNanos());

    assertThat(headroom.part()).isGreaterThan(0.8f);
  }

  @Test
  void workThatMakesTimersLateIsHeldWhereFewAre() {
    var random = new Random(1);
    int ticks = 600 * TICKS_A_SECOND;
    int late = 0;
    double work = 0;
    for (int i = 0; i < ticks; i++) {
      boolean isLate = random.nextDouble() < 2 * (headroom.part() - 0.4);
      headroom.timerRan(isLate ? LATE : 0);
      late += isLate ? 1 : 0;
      work += headroom.part();
    }

    assertThat(late).isLessThan(ticks / 5);
    assertThat(work / ticks).isBetween(0.4, 0.55);
  }

  private void tick(int times, long lateNanos) {
    for (int i = 0; i < times; i++) {
      headroom.timerRan(lateNanos);
    }
  }
}
