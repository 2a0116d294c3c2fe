package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FloorTest {
  private final Floor floor = new Floor();

  @Test
  void growthRaisesTheFloorForFifteenSecondsAndNoLonger() {
    floor.note(1_000, 0);
    floor.note(3_000, seconds(5));

    assertThat(Floor.of(3_000, floor.settled(seconds(19)))).isEqualTo(96);
    assertThat(Floor.of(3_000, floor.settled(seconds(20)))).isEqualTo(32);
  }

  @Test
  void aClusterThatRestartsOrShrinksKeepsTheFloorOf32() {
    floor.note(5_000, 0);

    assertThat(Floor.of(5_000, floor.settled(0))).isEqualTo(32);
    assertThat(Floor.of(2_000, floor.settled(0))).isEqualTo(32);
  }

  private static long seconds(int count) {
    return Duration.ofSeconds(count).toNanos();
  }

  @Test
  void aNewIndexGrowsFromNothingHoweverLargeTheLastWas() {
    var reused = new Floor();
    reused.note(5_000, 0);
    reused.restart();
    reused.note(600, 1);

    assertThat(reused.settled(2)).isZero();
  }
}
