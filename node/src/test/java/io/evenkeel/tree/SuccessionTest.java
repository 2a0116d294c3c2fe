package io.evenkeel.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.Replica;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class SuccessionTest {
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(90, 360, 3, 1), () -> 0);
  private final SimNode node = new SimWorld(1).boot(new Address("router", 1));
  private final Tree tree = new Tree(node.self(), maps, node.calls());

  @Test
  void aRackThatIsCutOffLosesTheRootThoughItSharesAGroup() {
    assertThat(tree.root().id()).isZero();
    List<Integer> rack = maps.current().groupsOf(0).getFirst().members();

    cutOff(rack::contains);

    assertThat(tree.root().id()).isNotIn(rack);
  }

  @Test
  void soDoAnyNumberOfTheFirstServers() {
    cutOff(server -> server < 20);

    assertThat(tree.root().id()).isEqualTo(20);
  }

  /** In each group, the side that has most members evicts the other. */
  private void cutOff(IntPredicate away) {
    for (Group group : maps.current().groups()) {
      boolean mostAreAway = group.members().stream().filter(away::test).count() >= 2;
      List<Replica> left =
          group.inSync().stream().filter(run -> away.test(run.server()) == mostAreAway).toList();
      maps.apply(
          new Command.ChangeGroup(
              group.id(), group.epoch(), left.getFirst().server(), left, false));
    }
  }
}
