package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers and coordinators whose folders are another cluster's. */
class OtherFoundingTest extends RestorableCluster {
  private ClusterMap foundAgain(boolean withServers) {
    ClusterMap kept = restore(List.of(EMPTY, EMPTY, EMPTY));
    for (int i : THREE) {
      Coordinator.create(rig.cluster, i, rig.coordinators.disk(i));
      rig.coordinators.start(i);
    }
    rig.await("all to work", rig.coordinators::allWork);
    if (withServers) {
      servers = THREE.stream().map(rig::server).toList();
      rig.await("the layout", () -> rig.coordinators.map().laidOut());
    }
    return kept;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aServerOfAnotherFoundingNeitherJoinsNorTakesOver(boolean laidOut) {
    Rig.Follower leftover = rig.restart(0, foundAgain(laidOut));
    rig.world.runFor(LONG);

    assertThat(leftover.maps().current()).isEqualTo(ClusterMap.EMPTY);
    assertThat(rig.leadersMap().indexes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storesOfTheFirstFoundingOutlastARollingReturnToThem(boolean laidOut) {
    List<byte[]> real = stores();
    foundAgain(laidOut);
    IntStream.range(0, 20).forEach(i -> apply(new Command.PinWords(List.of("w" + i), List.of())));
    servers.forEach(server -> server.node().crash(false));
    client.node().crash(false);
    for (int i : THREE) {
      restart(i, real.get(i));
      rig.world.runFor(LONG);
    }

    assertThat(rig.leadersMap().indexes()).extracting(IndexInfo::name).containsExactly("first");
  }
}
