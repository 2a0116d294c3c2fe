package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Headroom;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private final Turns turns = new Turns();

  @Test
  void movesStartAtOnceAndReachTheirFullPaceInAFewTurns() {
    assertThat(used(6, 1)).containsExactly(0, 2, 3, 4, 5);
  }

  @Test
  void theyTakeTheirMembersHeadroomAndNeverStop() {
    assertThat(used(1_000, 0.3f)).hasSizeBetween(295, 305);
    assertThat(used(1_000, Headroom.LEAST)).hasSizeBetween(124, 126);
  }

  @Test
  void anIdleGroupSavesNothingUp() {
    for (int turn = 0; turn < 100; turn++) {
      assertThat(turns.begin(1)).isTrue();
      turns.end(false);
    }

    assertThat(used(10, Headroom.LEAST)).containsExactly(0, 7);
  }

  private List<Integer> used(int count, float headroom) {
    return IntStream.range(0, count).filter(_ -> use(headroom)).boxed().toList();
  }

  private boolean use(float headroom) {
    boolean free = turns.begin(headroom);
    if (free) {
      turns.end(true);
    }
    return free;
  }
}
