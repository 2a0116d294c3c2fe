package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Layout;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.Replica;
import io.evenkeel.placement.Gate.Patience;
import java.util.List;
import org.junit.jupiter.api.Test;

class NeighbourhoodTest {
  private final LocalCoordinator coordinator =
      new LocalCoordinator(Layout.example(3, 1, 3, 1), () -> 0L);

  @Test
  void noWriteWaitsWhileAMemberIsAwayAndOnlyBulksWhileItFills() {
    assertThat(patienceOfSmallAndBulk()).containsExactly(Patience.SOME, Patience.BULK);

    Group group = coordinator.current().group(0);
    Replica away =
        group.inSync().stream()
            .filter(each -> each.server() != group.leader())
            .findFirst()
            .orElseThrow();
    coordinator.apply(new Command.MarkServer(away, false));
    assertThat(patienceOfSmallAndBulk()).containsExactly(Patience.NONE, Patience.NONE);

    coordinator.apply(new Command.MarkServer(away, true));
    assertThat(patienceOfSmallAndBulk()).containsExactly(Patience.NONE, Patience.BULK);

    coordinator.apply(new Command.Filled(away));
    assertThat(patienceOfSmallAndBulk()).containsExactly(Patience.SOME, Patience.BULK);
  }

  @Test
  void bulksStillWaitWhileAGroupIsCopiedToTheMemberThatTakesItOver() {
    coordinator.apply(Layout.exampleServer(3));
    coordinator.apply(new Command.Filled(coordinator.current().server(3).replica()));
    List<Integer> members = coordinator.current().group(0).members();
    coordinator.apply(
        new Command.SetMembers(0, members, List.of(members.get(0), members.get(1), 3)));

    assertThat(patienceOfSmallAndBulk()).containsExactly(Patience.NONE, Patience.BULK);
  }

  private List<Patience> patienceOfSmallAndBulk() {
    ClusterMap map = coordinator.current();
    var neighbourhood = Neighbourhood.of(map, map.groups());
    return List.of(neighbourhood.patience(false), neighbourhood.patience(true));
  }
}
