package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators whose map is older than the servers', or is lost. */
class LostMapTest extends RestorableCluster {
  /** Only servers that have forgotten a change let an older map define an index. */
  private void createWithEmptyServers(String name) {
    List<Rig.Follower> empty = THREE.stream().map(rig::server).toList();
    create(name);
    empty.forEach(server -> server.node().crash(false));
  }

  /** Starts the servers, which must register in a map with those indexes. */
  private void assertServersGoOnWith(ClusterMap kept, String... names) {
    servers = THREE.stream().map(i -> rig.restart(i, kept)).toList();
    rig.world.runFor(LONG);
    for (Rig.Follower server : servers) {
      assertThat(server.maps().current().indexes()).extracting(IndexInfo::name).contains(names);
    }
    assertThat(rig.leadersMap().indexes()).extracting(IndexInfo::name).containsOnly(names);
    assertThat(rig.leadersMap().servers()).noneMatch(server -> kept.servers().contains(server));
  }

  /** Starts the servers, which must wait and be named, and of whose map nothing may be taken. */
  private void assertServersWaitWith(ClusterMap kept) {
    List<IndexInfo> before = rig.leadersMap().indexes();
    servers = THREE.stream().map(i -> rig.restart(i, kept)).toList();
    rig.world.runFor(LONG);
    assertThat(servers).allMatch(server -> server.maps().current().equals(ClusterMap.EMPTY));
    assertThat(rig.leadersMap().indexes()).isEqualTo(before);
    assertThat(forkedAt(rig.coordinators.leader()))
        .containsExactly("server-0", "server-1", "server-2");
  }

  /** What an operator does who chooses the servers' side of a fork. */
  private void giveUpTheCoordinatorsMap() {
    THREE.forEach(i -> restart(i, EMPTY));
    rig.world.runFor(Duration.ofSeconds(4));
    THREE.forEach(i -> rig.await(client.coordinators().declareLost(i)));
    rig.world.runFor(LONG);
  }

  @Test
  void anOlderMapGetsBackItsIndexesAndEpochsHoweverFarItsVersionHasClimbed() {
    List<byte[]> backup = stores();
    create("later");
    Group group = rig.leadersMap().group(0);
    apply(new Command.ChangeGroup(0, group.epoch(), group.leader(), group.inSync(), false));
    ClusterMap kept = restore(backup);
    climbPast(kept);

    assertServersGoOnWith(kept, "first", "later");
    assertThat(rig.leadersMap().group(0).epoch()).isEqualTo(group.epoch() + 1);
  }

  @Test
  void serversThatTheLeaderMissesStillMendAnOlderMapAndConfirmIt() {
    List<byte[]> backup = stores();
    create("later");
    ClusterMap kept = restore(backup);
    climbPast(kept);
    Address leader = rig.cluster.coordinators().get(rig.coordinators.leader());
    for (ServerInfo server : kept.servers()) {
      rig.world.cut(leader, server.address());
      rig.world.cut(server.address(), leader);
    }

    assertServersGoOnWith(kept, "first", "later");
    create("next");
  }

  @Test
  void anOlderMapDefinesNoIndexUntilTheServersHaveConfirmedIt() {
    ClusterMap stale = servers.getFirst().maps().current();
    IndexInfo first = stale.indexes().getFirst();
    List<byte[]> backup = stores();
    apply(new Command.UpdateIndex(first.id(), 1, "{true}"));
    ClusterMap kept = restore(backup);
    climbPast(kept);
    Rig.Follower behind = rig.restart(0, stale);

    for (Command command :
        List.of(
            new Command.UpdateIndex(first.id(), 1, "{once}"),
            new Command.UpdateIndex(first.id(), 2, "{twice}"),
            creation("alias"))) {
      assertThat(rig.await(client.coordinators().submit(command)))
          .isInstanceOf(Outcome.Unknown.class);
    }

    behind.node().crash(false);
    assertServersGoOnWith(kept, "first");
    assertThat(rig.leadersMap().indexes()).isEqualTo(kept.indexes());
    servers.getLast().node().crash(false);
    rig.coordinators.kill(rig.coordinators.leader());
    create("next");
  }

  @Test
  void aDefinitionOutlastsAnOlderMapThatMostOfAGroupHasConfirmed() {
    ClusterMap stale = servers.getFirst().maps().current();
    long id = stale.indexes().getFirst().id();
    List<byte[]> backup = stores();
    apply(new Command.UpdateIndex(id, 1, "{true}"));
    ClusterMap kept = restore(backup);
    List.of(0, 1).forEach(server -> rig.restart(server, stale));
    rig.world.runFor(LONG);
    rig.await(client.coordinators().submit(new Command.UpdateIndex(id, 1, "{once}")));
    rig.await(client.coordinators().submit(new Command.UpdateIndex(id, 2, "{twice}")));

    rig.restart(2, kept);
    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().indexes().getFirst().definition()).contains("true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pinsOutlastAnOlderMapThatRanAhead(boolean serversKeptRunning) {
    apply(new Command.ChangePins(List.of("cook"), List.of()));
    List<byte[]> backup = stores();
    apply(new Command.ChangePins(List.of("nurse"), List.of("cook")));
    ClusterMap kept = servers.getFirst().maps().current();
    client.node().crash(false);
    if (serversKeptRunning) {
      servers.forEach(server -> rig.world.isolate(server.node().self()));
    } else {
      servers.forEach(server -> server.node().crash(false));
    }
    THREE.forEach(i -> restart(i, backup.get(i)));
    client = rig.follower(new Address("router-0", 1), List.of());
    while (rig.leadersMap().version() <= kept.version() + 3) {
      Group group = rig.leadersMap().group(0);
      apply(new Command.SetMembers(0, group.members(), group.members().reversed()));
    }
    var early = new Command.ChangePins(List.of("early"), List.of());
    assertThat(rig.await(client.coordinators().submit(early))).isInstanceOf(Outcome.Unknown.class);

    rig.world.heal();
    if (!serversKeptRunning) {
      servers = THREE.stream().map(i -> rig.restart(i, kept)).toList();
    }
    rig.world.runFor(LONG);
    apply(new Command.ChangePins(List.of("welder"), List.of()));

    assertThat(rig.leadersMap().pinnedWords()).containsExactly("nurse", "welder");
    assertThat(servers).allMatch(server -> server.maps().current().equals(rig.leadersMap()));
  }

  @Test
  void soDoPinsThatAnEarlierReleaseLeftUndated() {
    ClusterMap backup = OlderMaps.withUndatedPins(rig.leadersMap(), List.of("cook"));
    ClusterMap kept =
        OlderMaps.withUndatedPins(backup.withVersion(backup.version() + 1), List.of("nurse"));
    var _ = restore(stores().stream().map(store -> OlderMaps.endingIn(backup, store)).toList());
    climbPast(kept);

    servers = THREE.stream().map(i -> rig.restart(i, kept)).toList();
    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().pinnedWords()).containsExactly("nurse");
    assertThat(servers).allMatch(server -> server.maps().current().equals(rig.leadersMap()));
  }

  private void restartCoordinatorsWithoutTheLastServer(List<Integer> coordinators) {
    servers.getLast().node().crash(false);
    List<byte[]> stores = stores();
    coordinators.forEach(i -> restart(i, stores.get(i)));
    rig.world.runFor(LONG);
  }

  @Test
  void afterMostCoordinatorsRestartTheLastServerIsAwaitedUntilItIsDeclaredLost() {
    restartCoordinatorsWithoutTheLastServer(List.of(0, 1));
    String absent = FirstAssignment.exampleServer(2).name();
    for (int election = 0; election < 2; election++) {
      assertThat(rig.submit(creation("next"))).isInstanceOf(Outcome.Unknown.class);
      int leader = rig.coordinators.leader();
      assertThat(rig.coordinators.get(leader).standing().awaited()).containsExactly(absent);
      restart(leader, stores().get(leader));
      rig.world.runFor(LONG);
    }

    apply(new Command.DeclareLost(rig.leadersMap().serverNamed(absent).id()));

    create("next");
  }

  @Test
  void coordinatorsThatRestartOneAtATimeAwaitNoServer() {
    for (int i = 0; i < 6; i++) {
      restartCoordinatorsWithoutTheLastServer(List.of(i % 3));
      create("after-" + i);
    }
    rig.coordinators.kill(rig.coordinators.leader());
    create("last");
  }

  @Test
  void aNewServerDoesNotGetTheNumberOfOneThatAnOlderMapLacks() {
    List<byte[]> backup = stores();
    Rig.Follower added = rig.server(3);
    rig.world.runFor(LONG);
    added.node().crash(false);
    ClusterMap kept = restore(backup);
    rig.server(4);
    rig.world.runFor(LONG);

    IntStream.range(0, 4).forEach(i -> rig.restart(i, kept));
    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().servers())
        .extracting(ServerInfo::name)
        .endsWith(FirstAssignment.exampleServer(3).name(), FirstAssignment.exampleServer(4).name());
  }

  @Test
  void withEveryStoreLostTheMapComesFromServersThatKeptRunning() {
    THREE.forEach(i -> restart(i, EMPTY));
    rig.world.runFor(Duration.ofSeconds(4));
    THREE.forEach(i -> rig.await(client.coordinators().declareLost(i)));

    rig.await("the map", () -> rig.leadersMap().laidOut());
    create("next");
    assertThat(servers).allMatch(server -> server.maps().current().indexes().size() == 2);
  }

  @Test
  void soItDoesThoughTheNewLeaderMissesThem() {
    servers.forEach(server -> rig.world.isolate(server.node().self()));
    THREE.forEach(i -> restart(i, EMPTY));
    rig.world.runFor(Duration.ofSeconds(4));
    THREE.forEach(i -> rig.await(client.coordinators().declareLost(i)));
    rig.world.runFor(LONG);
    Address leader = rig.cluster.coordinators().get(rig.coordinators.leader());
    rig.world.heal();
    for (Rig.Follower server : servers) {
      rig.world.cut(leader, server.node().self());
      rig.world.cut(server.node().self(), leader);
    }

    rig.world.runFor(Duration.ofMinutes(1));

    assertThat(rig.leadersMap().indexes()).extracting(IndexInfo::name).containsExactly("first");
    create("next");
  }

  @Test
  void anOlderMapIsNotConfirmedAndDeletesNothingUntilMostOfEachGroupIsHeard() {
    List<byte[]> backup = stores();
    create("later");
    ClusterMap kept = restore(backup);
    for (Command command :
        List.of(
            Command.NOTHING,
            new Command.DeleteIndex(kept.indexes().getFirst().id()),
            new Command.SetEntry("template", null, "{}"))) {
      assertThat(rig.await(client.coordinators().submit(command)))
          .isInstanceOf(Outcome.Unknown.class);
    }

    List.of(0, 1).forEach(server -> rig.restart(server, kept));

    apply(Command.NOTHING);
    assertThat(rig.leadersMap().indexes()).isEqualTo(kept.indexes());
  }

  @Test
  void aDeletionOnEachSideIsAConflict() {
    create("second");
    create("third");
    List<IndexInfo> indexes = rig.leadersMap().indexes();
    List<byte[]> backup = stores();
    apply(new Command.DeleteIndex(indexes.get(1).id()));
    ClusterMap kept = restore(backup);
    climbPast(kept);
    List<Rig.Follower> empty = THREE.stream().map(rig::server).toList();
    apply(new Command.DeleteIndex(indexes.get(2).id()));
    empty.forEach(server -> server.node().crash(false));

    assertServersWaitWith(kept);
  }

  @Test
  void anIndexThatWasCreatedAgainUnderTheOlderMapIsAConflictThatTheServersMapCanWin() {
    List<byte[]> backup = stores();
    create("later");
    ClusterMap kept = restore(backup);
    climbPast(kept);
    createWithEmptyServers("later");
    assertServersWaitWith(kept);

    giveUpTheCoordinatorsMap();

    assertThat(rig.leadersMap().indexes()).isEqualTo(kept.indexes());
    assertThat(servers).allMatch(server -> server.maps().current().equals(rig.leadersMap()));
    assertThat(client.maps().current()).isEqualTo(rig.leadersMap());
  }

  @Test
  void evenIfItsRoutersClockWasSlow() {
    List<byte[]> backup = stores();
    create("later");
    ClusterMap kept = restore(backup);
    climbPast(kept);
    List<Rig.Follower> empty = THREE.stream().map(rig::server).toList();
    var backdated = new Command.ChangeIndexes.NewIndex("later", "{}", 0);
    var expected = IndexInfo.mappingVersions(rig.leadersMap().indexes());
    apply(new Command.ChangeIndexes(-1, expected, backdated, Map.of(), List.of()));
    empty.forEach(server -> server.node().crash(false));

    assertServersWaitWith(kept);
  }

  @Test
  void anIndexWhoseIdWasGivenOutAgainIsNotTakenForTheNewOne() {
    List<byte[]> backup = stores();
    create("later");
    ClusterMap kept = restore(backup);
    createWithEmptyServers("other");
    long id = kept.indexes().getLast().id();
    assertThat(rig.leadersMap().indexes().getLast().id()).isEqualTo(id);
    assertServersWaitWith(kept);

    apply(new Command.DeclareLost(0));
    rig.world.runFor(LONG);

    assertThat(servers.getFirst().maps().current()).isEqualTo(rig.leadersMap());
    assertThat(rig.leadersMap().indexes())
        .extracting(IndexInfo::name)
        .containsExactly("first", "other");
    assertThat(forkedAt(rig.coordinators.leader())).containsExactly("server-1", "server-2");
  }

  @Test
  void nothingIsTakenFromAServerThatWasDeclaredLost() {
    ClusterMap stale = servers.getFirst().maps().current();
    List<byte[]> backup = stores();
    create("later");
    ClusterMap kept = restore(backup);
    List.of(0, 1).forEach(server -> rig.restart(server, stale));
    rig.world.runFor(LONG);
    apply(new Command.DeclareLost(2));

    Rig.Follower lost = rig.restart(2, kept);
    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().indexes()).isEqualTo(stale.indexes());
    assertThat(lost.maps().current()).isEqualTo(rig.leadersMap());
    assertThat(rig.leadersMap().serverNamed("server-2").live()).isTrue();
  }

  @Test
  void aDeclarationThatNoCoordinatorHearsFails() {
    THREE.forEach(rig.coordinators::kill);

    var declared = client.coordinators().declareLost(2);
    rig.world.runFor(LONG);

    assertThat(declared).isCompletedExceptionally();
  }

  @Test
  void withEveryStoreLostTheMapComesFromTheServersDisksOnTheOperatorsWord() {
    ClusterMap kept = restore(List.of(EMPTY, EMPTY, EMPTY));
    rig.await(client.coordinators().declareLost(0));
    rig.await(client.coordinators().declareLost(1));
    rig.world.runFor(LONG);
    assertThat(rig.coordinators.leader()).isEqualTo(-1);

    rig.await(client.coordinators().declareLost(2));
    THREE.forEach(rig::server);
    rig.world.runFor(LONG);
    assertThat(rig.coordinators.allWork()).as("a leader with no map does not work").isFalse();
    assertThat(rig.leadersMap().servers()).as("empty servers found no cluster").isEmpty();

    assertServersGoOnWith(kept, "first");
    assertThat(rig.leadersMap().groups()).hasSameSizeAs(kept.groups());
    assertThat(rig.coordinators.allWork()).isTrue();
  }
}
