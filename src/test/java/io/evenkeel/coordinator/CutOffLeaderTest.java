package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leading coordinator that hears its peers, and few servers or none. */
class CutOffLeaderTest {
  private static final Duration LONG = Duration.ofSeconds(30);

  private static List<Rig.Follower> layOut(Rig rig) {
    List<Rig.Follower> servers = IntStream.range(0, 3).mapToObj(rig::server).toList();
    rig.await("the layout", () -> rig.coordinators.map().laidOut());
    rig.world.runFor(Duration.ofSeconds(2));
    return servers;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void itGivesWayToOneThatHearsThem(int seed) {
    assertItGivesWay(seed, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void soDoesOneThatStillHearsItsOwnMachine(int seed) {
    assertItGivesWay(seed, 2);
  }

  @Test
  @KnownBug("leader-misses-a-few-servers")
  void aServerThatOnlyTheLeaderMissesStaysUpAndCanPropose() {
    assertItGivesWay(1, 1);
  }

  private static void assertItGivesWay(int seed, int serversCut) {
    var rig = new Rig(seed, 3);
    List<Rig.Follower> servers = layOut(rig);
    Address leader = rig.cluster.coordinators().get(rig.coordinators.leader());
    for (Rig.Follower server : servers.subList(0, serversCut)) {
      rig.world.cut(leader, server.node().self());
      rig.world.cut(server.node().self(), leader);
    }
    Group group = rig.leadersMap().group(0);
    rig.world.invariant(
        () -> assertThat(rig.coordinators.map().servers()).allMatch(ServerInfo::live));
    rig.world.runFor(LONG);

    var change = new Command.ChangeGroup(0, group.epoch(), group.leader(), group.inSync(), false);
    rig.await(servers.getFirst().coordinators().submit(change));

    assertThat(rig.leadersMap().group(0).epoch()).isEqualTo(group.epoch() + 1);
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
