package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server here could answer 5,000 searches a second, and is busy for 7 ms in 10. */
class CapacityMeterTest {
  private long nowMillis;
  private final CapacityMeter meter = new CapacityMeter(() -> nowMillis * 1_000_000, Lane.CHEAP, 1);

  @ParameterizedTest
  @ValueSource(ints = {10, 600})
  void aPauseWithinAFrameIsForgottenAsSoonHoweverLongItWas(int seconds) {
    work(3000);
    meter.queued();
    nowMillis += seconds * 1000L;
    meter.answered(35);
    meter.ended();
    work(4000);

    assertThat(meter.capacity()).isBetween(4000f, 5000f);
  }

  @Test
  void timeSpentOnRefusalsSaysNothingOfTheCapacity() {
    work(3000);
    for (int frame = 0; frame < 100; frame++) {
      meter.queued();
      nowMillis += 50;
      meter.answered(0);
      meter.ended();
    }

    assertThat(meter.capacity()).isBetween(4900f, 5100f);
  }

  @Test
  void timeSpentOnFramesThatAreDroppedLowersIt() {
    work(3000);
    meter.queued();
    meter.runBegan();
    nowMillis += 5000;
    meter.runEnded();
    meter.answered(0);
    meter.ended();

    assertThat(meter.capacity()).isLessThan(500f);
  }

  private void work(int millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += 3) {
      meter.queued();
      nowMillis += 7;
      meter.answered(35);
      meter.ended();
    }
  }
}
