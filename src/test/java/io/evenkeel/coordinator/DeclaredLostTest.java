package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.LossCheck;
import io.evenkeel.runtime.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that an operator takes for lost, though they are only cut off. */
class DeclaredLostTest extends RestorableCluster {
  private LossCheck check() {
    return new LossCheck(
        client.coordinators().bypass(),
        client.maps().current(),
        rig.cluster.coordinators(),
        List.of());
  }

  @Test
  void aServerIsFoundThroughAnotherUntilItStops() {
    var far = servers.getLast().node();
    rig.cluster.coordinators().forEach(each -> rig.world.cut(each, far.self()));
    rig.world.cut(client.node().self(), far.self());
    rig.world.runFor(LONG);
    var server =
        rig.leadersMap().servers().stream()
            .filter(each -> each.address().equals(far.self()))
            .findAny()
            .orElseThrow();

    assertThat(rig.await(check().findsServer(server))).isTrue();
    far.crash(false);
    assertThat(rig.await(check().findsServer(server))).isFalse();
  }

  @Test
  void soIsACoordinatorUntilItLosesItsStore() {
    rig.world.runFor(LONG);
    var far = rig.coordinators.address(2);
    List.of(client.node().self(), rig.coordinators.address(0), rig.coordinators.address(1))
        .forEach(each -> rig.world.cut(each, far));

    assertThat(rig.await(check().findsCoordinator(2))).isTrue();
    restart(2, EMPTY);
    assertThat(rig.await(check().findsCoordinator(2))).isFalse();
  }

  /** Each side of a complete partition takes one command, and then the links work again. */
  private void forkAndHeal(Command near, Command far) {
    forkAndHeal(() -> apply(near), () -> apply(far));
  }

  private void forkAndHeal(Runnable near, Runnable far) {
    Rig.Follower other = servers.getLast();
    for (var a :
        List.of(rig.coordinators.address(1), rig.coordinators.address(2), other.node().self())) {
      for (var b :
          List.of(
              rig.coordinators.address(0),
              client.node().self(),
              servers.get(0).node().self(),
              servers.get(1).node().self())) {
        rig.world.cut(a, b);
        rig.world.cut(b, a);
      }
    }
    rig.world.runFor(LONG);
    List.of(1, 2).forEach(i -> rig.await(client.coordinators().declareLost(i)));
    rig.world.runFor(LONG);
    near.run();
    client = other;
    far.run();
    rig.world.heal();
    rig.world.runFor(LONG);
  }

  @Test
  void twoMapsEndAsOneWhenThePartitionHeals() {
    forkAndHeal(
        new Command.SetEntry("near", null, "1"), new Command.ChangePins(List.of("far"), List.of()));

    assertThat(THREE.stream().filter(i -> rig.coordinators.get(i).leads())).hasSize(1);
    assertThat(rig.coordinators.allWork()).isTrue();
    assertThat(rig.leadersMap().registry()).containsKey("near");
    assertThat(rig.leadersMap().pinnedWords()).containsExactly("far");
    assertThat(servers).allMatch(server -> server.maps().current().equals(rig.leadersMap()));
  }

  @Test
  void bothSidesChangesToOnePartOfTheMapAreKept() {
    forkAndHeal(new Command.SetEntry("near", null, "1"), new Command.SetEntry("far", null, "1"));

    assertThat(rig.leadersMap().registry()).as("the merged entries").containsKeys("near", "far");
  }

  @Test
  void aMapThatCannotBeMergedIsNotGivenUp() {
    int unheard = rig.leadersMap().serverNamed("server-2").id();
    forkAndHeal(
        () -> {
          apply(new Command.DeclareLost(unheard));
          apply(newServer("near"));
        },
        () -> apply(newServer("far")));

    assertThat(THREE.stream().map(rig.coordinators::get).filter(each -> each.standing().leads()))
        .extracting(each -> each.map().server(3).name())
        .containsExactly("near", "far");
  }

  private static Command newServer(String name) {
    return new Command.RegisterServer(name, new Address(name, 1), name, name, 1);
  }
}
