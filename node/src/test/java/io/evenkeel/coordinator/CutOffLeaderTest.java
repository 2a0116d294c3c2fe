package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leading coordinator that hears its peers, but not every server or router. */
class CutOffLeaderTest {
  private static final Duration LONG = Duration.ofSeconds(30);

  private static List<Rig.Follower> layOut(Rig rig) {
    List<Rig.Follower> servers = IntStream.range(0, 3).mapToObj(rig::server).toList();
    rig.await("the layout", () -> rig.coordinators.map().laidOut());
    rig.world.runFor(Duration.ofSeconds(2));
    return servers;
  }

  private static void cut(Rig rig, int coordinator, Rig.Follower node) {
    Address address = rig.cluster.coordinators().get(coordinator);
    rig.world.cut(address, node.node().self());
    rig.world.cut(node.node().self(), address);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void serversStayUpAndCanProposeThoughItHearsNone(int seed) {
    assertTheyStayUpAndCanPropose(seed, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void soTheyDoIfItStillHearsItsOwnMachine(int seed) {
    assertTheyStayUpAndCanPropose(seed, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aServerThatOnlyTheLeaderMissesStaysUpAndCanPropose(int seed) {
    assertTheyStayUpAndCanPropose(seed, 1);
  }

  private static void assertTheyStayUpAndCanPropose(int seed, int serversCut) {
    var rig = new Rig(seed, 3);
    List<Rig.Follower> servers = layOut(rig);
    int leader = rig.coordinators.leader();
    servers.subList(0, serversCut).forEach(server -> cut(rig, leader, server));
    assertItStaysUpAndCanPropose(rig, servers.getFirst());
  }

  private static void assertItStaysUpAndCanPropose(Rig rig, Rig.Follower server) {
    Group group = rig.leadersMap().group(0);
    rig.world.invariant(
        () -> assertThat(rig.coordinators.map().servers()).allMatch(ServerInfo::live));
    rig.world.runFor(LONG);

    var change = new Command.ChangeGroup(0, group.epoch(), group.leader(), group.inSync(), false);
    rig.await(server.coordinators().submit(change));

    assertThat(rig.leadersMap().group(0).epoch()).isEqualTo(group.epoch() + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void oneLinkToAnyOfFiveCoordinatorsIsEnough(int placesAfterLeader) {
    var rig = new Rig(1, 5);
    Rig.Follower server = layOut(rig).getFirst();
    int spared = (rig.coordinators.leader() + placesAfterLeader) % 5;
    IntStream.range(0, 5).filter(each -> each != spared).forEach(each -> cut(rig, each, server));

    assertItStaysUpAndCanPropose(rig, server);
  }

  @Test
  void aRouterThatOnlyTheLeaderMissesChangesTheMapAndConfirmsIt() {
    var rig = new Rig(1, 3);
    layOut(rig);
    cut(rig, rig.coordinators.leader(), rig.client);

    var pin = new Command.PinWords(List.of("word"), List.of());
    assertThat(rig.await(rig.client.coordinators().submit(pin, () -> Permit.State.HOLDS)))
        .isInstanceOf(Outcome.Applied.class);
    var newest = (Outcome.Applied) rig.submit(Command.NOTHING);

    ClusterMap confirmed = rig.await(rig.client.maps().atLeast(newest.version()));
    assertThat(confirmed.pinnedWords()).containsExactly("word");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerWhoseAnswersAllComeLateStaysUpWhileItsPeersKeepIt(boolean oneGroupEvictsIt) {
    var rig = new Rig(1, 3);
    Rig.Follower server = layOut(rig).getFirst();
    if (oneGroupEvictsIt) {
      ClusterMap map = rig.leadersMap();
      Group group = map.group(0);
      var others =
          group.inSync().stream()
              .filter(run -> !map.server(run.server()).address().equals(server.node().self()))
              .toList();
      rig.submit(
          new Command.ChangeGroup(0, group.epoch(), others.getFirst().server(), others, false));
      assertThat(rig.leadersMap().group(0).inSync()).hasSize(2);
    }
    rig.world.queue(server.node().self(), Duration.ofSeconds(2));

    rig.world.invariant(
        () -> assertThat(rig.coordinators.map().servers()).allMatch(ServerInfo::live));
    rig.world.runFor(LONG);
  }

  @Test
  void aNewServerThatAwaitsItsCopiesIsNotTakenForEvictedWhenItStalls() {
    var rig = new Rig(1, 3);
    layOut(rig);
    Rig.Follower added = rig.server(3);
    rig.await(
        "a group for it",
        () -> rig.leadersMap().groups().stream().anyMatch(group -> group.members().contains(3)));

    rig.world.invariant(
        () -> assertThat(rig.coordinators.map().servers()).allMatch(ServerInfo::live));
    added.node().pause();
    rig.world.runFor(Duration.ofSeconds(5));
  }

  @Test
  void aServerThatNoCoordinatorHearsIsMarkedDown() {
    var rig = new Rig(1, 3);
    Rig.Follower server = layOut(rig).getFirst();
    IntStream.range(0, 3).forEach(each -> cut(rig, each, server));

    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().servers())
        .filteredOn(each -> !each.live())
        .extracting(ServerInfo::address)
        .containsExactly(server.node().self());
  }

  @Test
  void itStaysIfNobodyHearsThem() {
    var rig = new Rig(1, 3);
    layOut(rig).forEach(server -> server.node().crash(false));
    int leader = rig.coordinators.leader();
    rig.world.invariant(() -> assertThat(rig.coordinators.leader()).isEqualTo(leader));

    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().servers()).noneMatch(ServerInfo::live);
  }
}
