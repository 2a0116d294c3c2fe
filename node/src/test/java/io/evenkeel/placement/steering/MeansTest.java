package io.evenkeel.placement.steering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class MeansTest {
  @Test
  void onlyANewCapOfAStuckWordShowsThatWritesFindRoom() {
    Means stuck = aiming(41, 41);

    assertThat(stuck.stuckCapsDifferFrom(Means.NONE)).isFalse();
    assertThat(aiming(Aim.NOBODY, 41).stuckCapsDifferFrom(stuck)).isFalse();
    assertThat(aiming(42, 42).stuckCapsDifferFrom(stuck)).isTrue();
  }

  private static Means aiming(int full, int cap) {
    return Means.NONE.withAims(Map.of(1L, new Aim(full, cap, false)));
  }
}
