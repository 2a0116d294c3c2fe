package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import java.time.Duration;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who answers for a server that is in sync again, and has yet to take its shares over. */
final class ReturningOwnerTest {
  private static final int BACK = 3;

  @ParameterizedTest
  @ValueSource(ints = {0, 16})
  void itsNeighboursDo(int relays) {
    FanOutRig rig = rig(relays, server -> server == BACK);

    search(rig);

    assertThat(rig.asked).noneMatch(each -> each.server() == BACK);
  }

  @Test
  void itDoesItselfForAGroupWhoseOtherMembersFail() {
    FanOutRig rig = rig(0, server -> server == BACK);
    Group group = rig.map.groupsOf(BACK).getFirst();
    group.members().stream()
        .filter(member -> member != BACK)
        .forEach(member -> rig.servers.get(member).crash(false));

    search(rig);

    assertThat(rig.asked).anyMatch(each -> each.server() == BACK);
  }

  @Test
  void eachAnswersForItselfWhenAllHaveRestarted() {
    FanOutRig rig = rig(0, _ -> true);

    search(rig);

    assertThat(rig.covers).isZero();
  }

  private static void search(FanOutRig rig) {
    for (int search = 0; search < 20; search++) {
      rig.assertComplete(rig.search(Duration.ofSeconds(1)));
    }
  }

  private static FanOutRig rig(int relays, IntPredicate returning) {
    ClusterMap map = FirstAssignment.example(12, 48, 3, 1);
    return new FanOutRig(
        1,
        map.withServers(
            map.servers().stream()
                .map(
                    each ->
                        returning.test(each.id()) ? each.withFilling(true).withReturnedAt(1) : each)
                .toList()),
        relays);
  }
}
