package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LossCheck;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Address;
import java.util.ArrayList;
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
  void twoMapsStayApartWhenThePartitionHealsAndEachLeaderNamesTheOthersServers() {
    forkAndHeal(new Command.SetEntry("near", null, "1"), new Command.SetEntry("far", null, "1"));

    assertThat(rig.coordinators.get(0).map().registry())
        .containsKey("near")
        .doesNotContainKey("far");
    assertThat(farMap().registry()).containsKey("far").doesNotContainKey("near");
    assertThat(servers)
        .extracting(server -> server.maps().current().registry().containsKey("near"))
        .containsExactly(true, true, false);
    assertThat(forkedAt(0)).containsExactly("server-2");
    assertThat(forkedAt(farLeader())).containsExactly("server-0", "server-1");
    long version = farMap().version();
    rig.world.runFor(LONG);
    assertThat(farMap().version())
        .as("the leaders do not pass each other for ever")
        .isEqualTo(version);
  }

  @Test
  void aCoordinatorThatLosesItsLeaderJoinsTheOtherSideOnlyAtItsRestart() {
    forkAndHeal(new Command.SetEntry("near", null, "1"), new Command.SetEntry("far", null, "1"));
    for (int coordinator : List.of(1, 2)) {
      rig.coordinators.kill(coordinator);
      rig.world.runFor(LONG);
    }
    assertThat(rig.coordinators.get(0).leads()).isTrue();

    List.of(1, 2).forEach(rig.coordinators::start);
    rig.await("all to work", rig.coordinators::allWork);
    assertThat(rig.leadersMap().registry()).containsKey("near").doesNotContainKey("far");
  }

  @Test
  void aCommandThatWaitsWhileItsRouterChangesSidesIsNotAppliedByTheOther() {
    forkAndHeal(new Command.SetEntry("near", null, "1"), new Command.SetEntry("far", null, "1"));
    var address = new Address("router-1", 1);
    for (Address near :
        List.of(
            rig.coordinators.address(0),
            servers.get(0).node().self(),
            servers.get(1).node().self())) {
      rig.world.cut(address, near);
      rig.world.cut(near, address);
    }
    Rig.Follower router = rig.follower(address, List.of());
    rig.await("the far map", () -> router.maps().current().registry().containsKey("far"));
    List.of(1, 2).forEach(rig.coordinators::kill);
    var waiting = router.coordinators().submit(new Command.SetEntry("late", null, "1"));
    rig.world.heal();
    router.node().execute(() -> router.maps().heard(rig.coordinators.address(0), Long.MAX_VALUE));
    rig.await("the near map", () -> router.maps().current().registry().containsKey("near"));

    assertThat(rig.await(waiting)).isEqualTo(new Outcome.Unknown());
    assertThat(rig.coordinators.get(0).map().registry()).doesNotContainKey("late");
  }

  private int farLeader() {
    return rig.coordinators.get(1).leads() ? 1 : 2;
  }

  private ClusterMap farMap() {
    return rig.coordinators.get(farLeader()).map();
  }

  @Test
  void theSideThatIsStoppedAndDeclaredLostJoinsTheOtherAndSavesItsCatalog() {
    Rig.Follower router = client;
    forkAndHeal(new Command.SetEntry("near", null, "1"), new Command.SetEntry("far", null, "1"));
    ClusterMap kept = servers.getFirst().maps().current();
    byte[] store = stores().getFirst();
    rig.coordinators.kill(0);
    servers.subList(0, 2).forEach(server -> server.node().crash(false));

    List.of(0, 1).forEach(server -> apply(new Command.DeclareLost(server)));
    List<Rig.Follower> returned = List.of(rig.restart(0, kept), rig.restart(1, kept), router);
    restart(0, store);
    rig.world.runFor(LONG);

    assertThat(rig.coordinators.allWork()).isTrue();
    assertThat(rig.leadersMap().registry()).containsKey("far").doesNotContainKey("near");
    assertThat(returned).allMatch(node -> node.maps().current().equals(rig.leadersMap()));
    assertThat(forkedAt(rig.coordinators.leader())).isEmpty();
    assertThat(rig.coordinators.disk(0).beside().values())
        .singleElement()
        .asString()
        .contains("\"near\"");
  }

  @Test
  void aServerThatRestartsWhileBothSidesRunStaysWithItsOwnThoughTheOtherHasLostIt() {
    forkAndHeal(
        () -> {
          apply(
              new Command.DeclareLost(rig.coordinators.get(0).map().serverNamed("server-2").id()));
          apply(new Command.SetEntry("near", null, "1"));
        },
        () -> apply(new Command.SetEntry("far", null, "1")));
    Rig.Follower server = servers.getLast();

    for (int restart = 0; restart < 10; restart++) {
      ClusterMap kept = server.maps().current();
      server.node().crash(false);
      server = rig.restart(2, kept);
      rig.world.runFor(LONG);

      assertThat(server.maps().current()).isEqualTo(farMap());
      assertThat(farMap().serverNamed("server-2").bootId())
          .isNotEqualTo(kept.serverNamed("server-2").bootId());
    }
  }

  @Test
  void aServerThatOnlyTheOtherSideKnowsIsNamedAndCanBeDeclaredLost() {
    forkAndHeal(new Command.SetEntry("near", null, "1"), new Command.SetEntry("far", null, "1"));
    List.of(1, 2).forEach(rig.coordinators::kill);
    ClusterMap far = servers.getLast().maps().current();
    servers.getLast().node().crash(false);
    var state = new MapState(3, MapState.Snapshot.of(far));
    var _ = state.apply(List.of(FirstAssignment.exampleServer(3)));
    Rig.Follower stranger = rig.restart(3, state.map());
    rig.world.runFor(LONG);
    assertThat(forkedAt(0)).containsExactly("server-3");
    client = rig.client;

    apply(new Command.DeclareLost(2));
    apply(new Command.DeclareForkLost(rig.coordinators.get(0).standing().forked().getFirst()));
    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().serverNamed("server-3").live()).isTrue();
    assertThat(stranger.maps().current()).isEqualTo(rig.leadersMap());
    assertThat(forkedAt(0)).isEmpty();
  }

  @Test
  void aSideThatHadOnlyTakenWritesIsNotTakenOverByOneThatDeclaredAllItsServersLost() {
    List<Address> far = new ArrayList<>(rig.cluster.coordinators().subList(1, 3));
    servers.forEach(server -> far.add(server.node().self()));
    for (Address a : far) {
      for (Address b : List.of(rig.coordinators.address(0), client.node().self())) {
        rig.world.cut(a, b);
        rig.world.cut(b, a);
      }
    }
    rig.world.runFor(LONG);
    List.of(1, 2).forEach(i -> rig.await(client.coordinators().declareLost(i)));
    rig.world.runFor(LONG);
    THREE.forEach(server -> apply(new Command.DeclareLost(server)));
    apply(new Command.DeleteIndex(client.maps().current().indexes().getFirst().id()));

    rig.world.heal();
    rig.world.runFor(LONG);

    assertThat(farMap().indexes()).hasSize(1);
    assertThat(servers).allMatch(server -> server.maps().current().equals(farMap()));
    assertThat(MapMerger.conflict(rig.coordinators.get(0).map(), farMap())).contains("forked");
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
