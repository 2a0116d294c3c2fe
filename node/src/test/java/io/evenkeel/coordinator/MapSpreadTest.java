package io.evenkeel.coordinator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.coordinator.Rig.Follower;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimCoordinators;
import io.evenkeel.sim.SimNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three levels of servers that only follow the map. */
class MapSpreadTest {
  private static final int SERVERS = 300;

  private final Rig rig = new Rig(1, SimCoordinators.cluster(3, SERVERS, 24, 3));
  private final List<Follower> servers = IntStream.range(0, SERVERS).mapToObj(rig::server).toList();

  @BeforeEach
  void settle() {
    rig.await("the layout", () -> rig.coordinators.map().laidOut());
    rig.world.runFor(Duration.ofSeconds(6));
  }

  @Test
  void aChangeReachesEveryNodeInAFewHopsAndFewOfThemFromACoordinator() {
    long sentBefore = coordinatorMessages();
    rig.pin("word");
    rig.world.runFor(Duration.ofMillis(10));

    assertThat(servers).allMatch(server -> has(server, "word"));
    assertThat(has(rig.client, "word")).isTrue();
    assertThat(coordinatorMessages() - sentBefore).isLessThan(SERVERS / 2);
  }

  @Test
  void serversBelowDeadOnesFindOthersAndTheDeadAreMarkedDown() {
    List<Follower> roots = servers.stream().filter(server -> idOf(server) < 40).toList();
    roots.forEach(root -> root.node().crash(true));
    rig.pin("word");
    rig.world.runFor(Duration.ofSeconds(15));

    assertThat(servers).allMatch(server -> roots.contains(server) || has(server, "word"));
    assertThat(rig.leadersMap().servers())
        .allMatch(server -> (server.state() == ServerInfo.State.DOWN) == (server.id() < 40));
  }

  @Test
  void theFirstServersGoBackToTheCoordinatorsSoonAfterAnOutage() {
    List<Address> roots =
        servers.stream().filter(each -> idOf(each) < 16).map(each -> each.node().self()).toList();
    List<Address> coordinators = rig.cluster.coordinators();
    rig.world.filter((from, to, _) -> roots.contains(from) && coordinators.contains(to));
    rig.world.runFor(Duration.ofSeconds(8));
    Set<Address> watching = new HashSet<>();
    rig.world.filter(
        (from, to, message) -> {
          if (message.getClass().getSimpleName().equals("Pull") && coordinators.contains(to)) {
            watching.add(from);
          }
          return false;
        });
    rig.world.runFor(Duration.ofSeconds(5));

    assertThat(watching).containsAll(roots);
  }

  @Test
  void aServerThatWasFrozenForLongCatchesUpAndIsMarkedUp() {
    Follower frozen = servers.getLast();
    rig.world.isolate(frozen.node().self());
    rig.pin("word");
    rig.world.runFor(Duration.ofSeconds(40));
    assertThat(rig.leadersMap().server(idOf(frozen)).live()).isFalse();

    rig.world.heal();
    rig.await("the news", () -> has(frozen, "word"));
    rig.await("its return", () -> frozen.maps().current().server(idOf(frozen)).live());
  }

  @Test
  void aServerThatItsPeersKeepInSyncIsNotMarkedDownForAFewSilentSeconds() {
    long version = rig.leadersMap().version();
    servers.forEach(server -> server.node().pause());
    rig.world.runFor(Duration.ofSeconds(7));
    servers.forEach(server -> server.node().resume());
    rig.world.runFor(Duration.ofSeconds(3));

    assertThat(rig.leadersMap().version()).isEqualTo(version);
  }

  @Test
  void anOldVersionIsKeptForAFewSecondsOnly() {
    MapSource maps = servers.getFirst().maps();
    ClusterMap old = maps.current();
    rig.pin("word");
    rig.await(maps.atLeast(old.version() + 1));
    assertThat(maps.at(old.version())).isEqualTo(old);
    assertThat(maps.at(old.version() + 2)).isNull();

    rig.world.runFor(MapSource.KEPT);
    assertThat(maps.at(old.version())).isNull();
  }

  @Test
  void aRouterRestartsWhileEveryCoordinatorIsDown(@TempDir Path folder) {
    MapFollower before = router(folder);
    rig.await("a map", () -> before.current().laidOut());
    rig.pin("word");
    rig.world.runFor(Duration.ofSeconds(1));
    IntStream.range(0, 3).forEach(rig.coordinators::cutPower);

    MapFollower after = router(folder);
    rig.world.runFor(Duration.ofSeconds(3));
    assertThat(after.current()).isEqualTo(before.current());
  }

  private MapFollower router(Path folder) {
    SimNode node = rig.world.boot(new Address("router-1", 1));
    return MapFollower.forRouter(rig.cluster, folder, node, node);
  }

  private int idOf(Follower server) {
    return rig.coordinators.map().serverNamed(server.node().self().host()).id();
  }

  private long coordinatorMessages() {
    return IntStream.range(0, 3).mapToLong(i -> rig.coordinators.node(i).messagesSent()).sum();
  }

  private static boolean has(Follower follower, String word) {
    return follower.maps().current().pinnedWords().contains(word);
  }

  @Test
  void serversThatStartTogetherDialTheCoordinatorsAFewAtATime() {
    int servers = 600;
    var rig = new Rig(1, SimCoordinators.cluster(3, servers, 24, 3));
    var tenthOfFirstDial = new HashMap<Address, Long>();
    rig.world.filter(
        (from, to, _) -> {
          if (from.host().startsWith("server") && rig.cluster.coordinators().contains(to)) {
            tenthOfFirstDial.putIfAbsent(from, rig.world.nowNanos() / 100_000_000);
          }
          return false;
        });
    IntStream.range(0, servers).forEach(rig::server);
    rig.await("the layout", () -> rig.coordinators.map().laidOut());

    assertThat(
            tenthOfFirstDial.values().stream()
                .collect(groupingBy(each -> each, counting()))
                .values())
        .allMatch(dials -> dials <= 70);
  }
}
