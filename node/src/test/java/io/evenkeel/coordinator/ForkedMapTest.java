package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Replica;
import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Running nodes whose versions of the map differ from those that an older map has reached. */
class ForkedMapTest extends RestorableCluster {
  @Test
  void aRunningServerThatWasCutOffWhileAnOlderMapClimbedKeepsItsIndex() {
    List<byte[]> backup = stores();
    create("later");
    ClusterMap kept = servers.getFirst().maps().current();
    servers.forEach(server -> rig.world.isolate(server.node().self()));
    THREE.forEach(i -> restart(i, backup.get(i)));
    client = rig.follower(new Address("router-0", 1), List.of());
    climbPast(kept);
    rig.world.runFor(Duration.ofSeconds(40));
    rig.world.heal();
    rig.world.invariant(
        () ->
            assertThat(servers).allMatch(server -> server.maps().current().indexes().size() == 2));

    rig.await("the merger", () -> rig.leadersMap().indexes().size() == 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRunningServerLosesNothingToTheStepsOfAnOlderMap(boolean lostAnIndex) {
    List<byte[]> backup = stores();
    Group group = rig.leadersMap().group(0);
    if (lostAnIndex) {
      create("later");
    } else {
      apply(new Command.ChangeGroup(0, group.epoch(), group.leader(), group.inSync(), false));
    }
    ClusterMap kept = servers.getFirst().maps().current();
    servers.forEach(server -> rig.world.isolate(server.node().self()));
    client.node().crash(false);
    THREE.forEach(i -> restart(i, backup.get(i)));
    client = rig.follower(new Address("router-0", 1), List.of());
    climbPast(kept);
    apply(new Command.SetMembers(0, group.members(), group.members().reversed()));
    rig.world.heal();
    rig.world.invariant(
        () ->
            assertThat(servers)
                .allMatch(each -> each.maps().current().group(0).epoch() == kept.group(0).epoch()));
    rig.world.runFor(LONG);

    assertThat(MapMerger.covers(rig.leadersMap(), kept)).isTrue();
    assertThat(servers).allMatch(server -> server.maps().current().equals(rig.leadersMap()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aRouterThatWasCutOffWhileAnOlderMapReachedItsVersionTakesThatMap(int further) {
    List<byte[]> backup = stores();
    servers.forEach(server -> server.node().crash(false));
    IntStream.range(0, 20).forEach(i -> apply(new Command.PinWords(List.of("w" + i), List.of())));
    Rig.Follower router = client;
    rig.world.isolate(router.node().self());
    long lost = router.maps().current().version();
    THREE.forEach(i -> restart(i, backup.get(i)));
    client = rig.follower(new Address("router-1", 1), List.of());
    servers = THREE.stream().map(rig::server).toList();
    rig.world.runFor(LONG);
    create("fresh");
    for (int i = 0; rig.leadersMap().version() < lost + further; i++) {
      apply(new Command.ChangePins(List.of("word-" + i), List.of()));
    }
    assertThat(rig.leadersMap().version()).isEqualTo(lost + further);

    rig.world.heal();
    rig.world.runFor(LONG);

    assertThat(router.maps().current()).isEqualTo(rig.leadersMap());
  }

  @Test
  void aServerThatWasCutOffWhileAnOlderMapPassedItsVersionEndsWithTheLeadersMap() {
    List<byte[]> backup = stores();
    Group group = rig.leadersMap().group(1);
    apply(new Command.PublishGeneration(1, group.epoch(), group.generation() + 1));
    rig.world.runFor(Duration.ofSeconds(3));
    ClusterMap kept = servers.getFirst().maps().current();
    servers.forEach(server -> rig.world.isolate(server.node().self()));
    client.node().crash(false);
    THREE.forEach(i -> restart(i, backup.get(i)));
    client = rig.follower(new Address("router-0", 1), List.of());
    climbPast(kept);

    rig.world.heal();
    rig.world.runFor(LONG);

    assertThat(servers).allMatch(server -> server.maps().current().equals(rig.leadersMap()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRouterThatWasCutOffWithLaterVersionsGivesThemToNoServerAndIsOvertaken(boolean asked) {
    List<byte[]> backup = stores();
    List<Long> first = List.of(rig.leadersMap().indexes().getFirst().id());
    Rig.Follower router = client;
    Address address = router.node().self();
    IntStream.range(0, 10).forEach(i -> apply(new Command.PinWords(List.of("w" + i), List.of())));
    apply(new Command.DeleteIndex(first.getFirst()));
    rig.world.isolate(address);
    THREE.forEach(i -> restart(i, backup.get(i)));
    servers = THREE.stream().map(rig::server).toList();
    rig.world.runFor(Duration.ofSeconds(8));
    long lost = router.maps().current().version();
    assertThat(rig.leadersMap().version()).isLessThan(lost);

    rig.world.heal();
    if (asked) {
      servers.forEach(each -> each.node().execute(() -> each.maps().heard(address, lost)));
    }
    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().indexes()).extracting(IndexInfo::id).isEqualTo(first);
    assertThat(router.maps().current()).isEqualTo(rig.leadersMap());
  }

  @Test
  void aRouterThatAloneHasALostVersionIsOvertaken() {
    List<byte[]> backup = stores();
    servers.forEach(server -> server.node().crash(false));
    create("never-written");
    IntStream.range(0, 20).forEach(i -> apply(new Command.PinWords(List.of("w" + i), List.of())));
    THREE.forEach(i -> restart(i, backup.get(i)));
    rig.world.runFor(LONG.multipliedBy(2));

    assertThat(client.maps().current()).isEqualTo(rig.leadersMap());
  }

  /** Those servers are cut off, the rest go on without them and stop, and the map is put back. */
  private ClusterMap restoreUnderStaleServers(List<Integer> stale, Runnable goOn) {
    List<byte[]> backup = stores();
    stale.forEach(server -> rig.world.isolate(servers.get(server).node().self()));
    goOn.run();
    ClusterMap kept = rig.leadersMap();
    THREE.stream()
        .filter(server -> !stale.contains(server))
        .forEach(server -> servers.get(server).node().crash(false));
    client.node().crash(false);
    THREE.forEach(i -> restart(i, backup.get(i)));
    rig.world.heal();
    client = servers.get(stale.getFirst());
    rig.world.runFor(LONG);
    return kept;
  }

  /** Makes the runs of those servers the in-sync set of group 0. */
  private Command keepingOnly(Integer... names) {
    ClusterMap map = rig.leadersMap();
    List<Replica> runs =
        Stream.of(names).map(name -> map.serverNamed("server-" + name).replica()).toList();
    return new Command.ChangeGroup(0, map.group(0).epoch(), runs.getFirst().server(), runs, false);
  }

  @Test
  void aServerThatWasEvictedCannotEvictTheOthersUnderAnOlderMap() {
    ClusterMap kept = restoreUnderStaleServers(List.of(2), () -> apply(keepingOnly(0, 1)));

    for (Command eviction : List.of(keepingOnly(2), keepingOnly(2, 1))) {
      assertThat(rig.await(client.coordinators().submit(eviction)))
          .isInstanceOf(Outcome.Unknown.class);
    }
    rig.restart(0, kept);
    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().group(0).inSync()).isEqualTo(kept.group(0).inSync());
  }

  /** All that this coordinator sees is what it would if the other two had only lost power. */
  @Test
  void norIfACoordinatorThatNeverStoppedWasCutOffWithIt() {
    int witness = (rig.coordinators.leader() + 1) % 3;
    List<Integer> others = THREE.stream().filter(i -> i != witness).toList();
    List<byte[]> backup = stores();
    ClusterMap old = rig.leadersMap();
    rig.world.isolate(rig.coordinators.address(witness));
    rig.world.isolate(servers.get(2).node().self());
    apply(keepingOnly(0, 1));
    Stream.of(servers.get(0), servers.get(1), client).forEach(each -> each.node().crash(false));
    others.forEach(i -> restart(i, backup.get(i)));
    assertThat(rig.coordinators.get(witness).map()).isEqualTo(old);
    rig.world.heal();
    rig.world.runFor(LONG);

    assertThat(rig.await(servers.get(2).coordinators().submit(keepingOnly(2))))
        .isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void twoThatWereEvictedAndReplacedCanEvictTheThirdButThatIsAFork() {
    ClusterMap kept =
        restoreUnderStaleServers(
            List.of(0, 1),
            () -> {
              apply(keepingOnly(2));
              Rig.Follower added = rig.server(3);
              int id = rig.leadersMap().servers().size();
              rig.await("a new member", () -> rig.leadersMap().group(0).members().contains(id));
              apply(keepingOnly(2, 3));
              added.node().crash(false);
            });

    apply(keepingOnly(0, 1));
    rig.restart(2, kept);
    rig.world.runFor(LONG);

    assertThat(forkedAt(rig.coordinators.leader())).containsExactly("server-2");
  }
}
