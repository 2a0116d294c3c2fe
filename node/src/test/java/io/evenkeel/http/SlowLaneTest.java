package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowLaneTest {
  private final SlowLane lane = new SlowLane(2);
  private final long now = System.nanoTime();

  @Test
  void turnsAreSpreadSoThatTheyFillNoMoreThanTheLanesCores() {
    assertThat(LongStream.range(0, 4).map(_ -> lane.book(1000, now)))
        .containsExactly(0L, 500L, 1000L, 1500L);
  }

  @Test
  void aLoneRenderingNeverWaitsAndIdleTimeIsNotSavedUp() {
    assertThat(LongStream.range(0, 4).map(turn -> lane.book(1000, now + 1000 * turn)))
        .containsOnly(0L);
    assertThat(lane.book(1000, now + 1_000_000)).isZero();
    assertThat(lane.book(1000, now + 1_000_000)).isEqualTo(500);
  }
}
