package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouterRosterTest {
  private final SimWorld world = new SimWorld(1);
  private final List<Address> coordinators =
      List.of(new Address("coordinator", 0), new Address("coordinator", 1));
  private final List<SimNode> keepers = new ArrayList<>();
  private final List<SimNode> routers = new ArrayList<>();
  private final List<RouterRoster> rosters = new ArrayList<>();

  RouterRosterTest() {
    startKeepers();
    for (int i = 0; i < 5; i++) {
      startRouter();
      world.runFor(Duration.ofMillis(170));
    }
    world.runFor(Duration.ofMinutes(2));
  }

  @Test
  void routersKnowEachOtherAndShareAClock() {
    for (RouterRoster roster : rosters) {
      assertThat(roster.routers().all()).hasSize(5);
      assertThat(roster.sharedNanos() - rosters.getFirst().sharedNanos())
          .isBetween(-1_000_000L, 1_000_000L);
    }
  }

  @Test
  void aDeadRouterIsSoonForgottenAndANewOneIsColdForAWhile() {
    routers.getLast().crash(true);
    startRouter();
    world.runFor(Duration.ofSeconds(7));
    assertThat(rosters.getFirst().routers().all()).hasSize(5).doesNotContain(routers.get(4).self());
    assertThat(rosters.getFirst().routers().cold()).containsExactly(routers.getLast().self());

    world.runFor(Duration.ofSeconds(30));
    assertThat(rosters.getFirst().routers().cold()).isEmpty();
  }

  @Test
  void anOutageOfAllCoordinatorsNeverChangesTheRoster() {
    var before = rosters.stream().map(RouterRoster::routers).toList();
    keepers.forEach(keeper -> keeper.crash(false));
    world.runFor(Duration.ofSeconds(20));
    startKeepers();
    world.runFor(Duration.ofSeconds(5));

    IntStream.range(0, 5)
        .forEach(i -> assertThat(rosters.get(i).routers()).isSameAs(before.get(i)));
  }

  @Test
  void allAgreeThatARouterWhichLagsIsSlowUntilItIsTriedAgain() {
    rosters.forEach(roster -> roster.reportLag(() -> 5_000_000));
    rosters.get(1).reportLag(() -> 7_000_000);
    rosters.get(2).reportLag(() -> 12_000_000);
    world.runFor(Duration.ofSeconds(5));
    rosters.get(2).reportLag(() -> 0);
    world.runFor(Duration.ofMinutes(5));
    assertThat(rosters)
        .allSatisfy(
            roster -> assertThat(roster.routers().slow()).containsExactly(routers.get(2).self()));

    world.runFor(Duration.ofMinutes(6));
    assertThat(rosters.getFirst().routers().slow()).isEmpty();
  }

  private void startKeepers() {
    for (Address address : coordinators) {
      keepers.add(world.boot(address));
      RouterRoster.keep(keepers.getLast(), keepers.getLast().calls());
    }
  }

  private void startRouter() {
    SimNode node = world.boot(new Address("router", routers.size()));
    routers.add(node);
    rosters.add(RouterRoster.join(coordinators, node, node.calls()));
  }
}
