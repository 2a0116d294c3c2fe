package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Headroom;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private final Turns turns = new Turns(0);
  private boolean lost;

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
  void anEvacuationThatWaitsSavesUpOneTurn() {
    for (int turn = 0; turn < 100; turn++) {
      assertThat(turns.begin(1, false)).isTrue();
      turns.end(false, true);
    }

    assertThat(used(10, Headroom.LEAST)).containsExactly(0, 7);
  }

  @Test
  void aLostServersListingsYieldOnlyAtFirst() {
    lost = true;

    assertThat(used(10, Headroom.LEAST)).hasSize(2);
    assertThat(used(50, Headroom.LEAST)).hasSizeBetween(25, 35);
    assertThat(used(100, Headroom.LEAST)).hasSize(100);
  }

  @Test
  void idleGroupsOfABusyMachineDoNotAllGetTheSameTurn() {
    List<Turns> groups = IntStream.range(0, 80).mapToObj(Turns::new).toList();
    for (int turn = 0; turn < 40; turn++) {
      var free = groups.stream().filter(group -> group.begin(Headroom.LEAST, false)).toList();
      free.forEach(group -> group.end(false, false));

      assertThat(free).hasSizeLessThanOrEqualTo(20);
    }
  }

  private List<Integer> used(int count, float headroom) {
    return IntStream.range(0, count).filter(_ -> use(headroom)).boxed().toList();
  }

  private boolean use(float headroom) {
    boolean free = turns.begin(headroom, lost);
    if (free) {
      turns.end(true, true);
    }
    return free;
  }
}
