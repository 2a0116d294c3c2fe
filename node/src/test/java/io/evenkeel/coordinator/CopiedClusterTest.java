package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.net.Clusters;
import io.evenkeel.runtime.Address;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A second cluster that is started elsewhere from copies of the disks, while the first runs. */
class CopiedClusterTest extends RestorableCluster {
  @Test
  void aCopyThatCannotReachItsOriginalLeavesItAloneAndOpens() {
    assertEachGoesItsOwnWay(false, this::settingsAt);
  }

  @Test
  void soDoesOneThatCan() {
    assertEachGoesItsOwnWay(true, this::settingsAt);
  }

  /** Its own addresses stand for the machines to which it resolves the original's names. */
  @Test
  @KnownBug(value = "copy-with-the-same-names-takes-the-map", failsAt = "own map")
  void soDoesOneThatKeepsTheCoordinatorsNames() {
    assertEachGoesItsOwnWay(true, _ -> rig.cluster);
  }

  private void assertEachGoesItsOwnWay(boolean inReach, Function<Address, ClusterConfig> stated) {
    List<byte[]> stores = stores();
    ClusterMap kept = rig.leadersMap();
    apply(new Command.SetEntry("owner", null, "original"));
    rig.world.filter(
        (from, to, _) ->
            (!inReach && isOfCopy(from) != isOfCopy(to))
                || !Clusters.accepts(stated.apply(to), stated.apply(from)));

    Rig copy = coordinatorsOn(stores);
    List<Rig.Follower> copied =
        kept.servers().stream()
            .map(each -> copy.restart(each.id(), kept, inCopy(each.address())))
            .toList();
    rig.world.runFor(LONG);
    var _ = copy.submit(new Command.SetEntry("staging", null, "copy"));
    var _ = rig.submit(new Command.SetEntry("production", null, "original"));
    rig.world.runFor(Duration.ofMinutes(1));

    assertHasOwnMap(rig, servers, "production", "staging");
    assertHasOwnMap(copy, copied, "staging", "owner");
  }

  private ClusterConfig settingsAt(Address node) {
    ClusterConfig own = rig.cluster;
    return !isOfCopy(node)
        ? own
        : new ClusterConfig(
            own.clusterId(),
            own.coordinators().stream().map(CopiedClusterTest::inCopy).toList(),
            own.initialServers(),
            own.groups(),
            own.groupSize(),
            own.placement());
  }

  private Rig coordinatorsOn(List<byte[]> stores) {
    Address router = inCopy(client.node().self());
    var copy = new Rig(rig.world, settingsAt(router), router);
    THREE.forEach(copy.coordinators::kill);
    for (int i : THREE) {
      copy.coordinators.disk(i).replace(stores.get(i));
      copy.coordinators.start(i);
    }
    return copy;
  }

  private static void assertHasOwnMap(
      Rig cluster, List<Rig.Follower> servers, String own, String foreign) {
    ClusterMap map = cluster.leadersMap();
    assertThat(map.registry()).as("own map").containsKey(own).doesNotContainKey(foreign);
    assertThat(map.servers().stream().map(ServerInfo::address))
        .as("own map")
        .containsExactlyInAnyOrderElementsOf(
            servers.stream().map(server -> server.node().self()).toList());
    assertThat(servers).as("own map").allMatch(server -> server.maps().current().equals(map));
  }

  private static Address inCopy(Address address) {
    return new Address("copy-" + address.host(), address.port());
  }

  private static boolean isOfCopy(Address address) {
    return address.host().startsWith("copy-");
  }
}
