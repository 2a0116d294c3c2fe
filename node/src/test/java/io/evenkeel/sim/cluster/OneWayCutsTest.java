package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.runtime.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One-way cuts among six servers, which are searched through relays. */
class OneWayCutsTest {

  @ParameterizedTest
  @ValueSource(longs = {9, 13, 24, 48, 56})
  void everySearchIsCompleteWhileEveryGroupHasAMemberThatCanAnswer(long seed) {
    searchThroughCuts(seed, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 6, 9, 13, 24, 48, 56})
  void soIsEverySearchThroughTheRouterWhoseLinksAreCut(long seed) {
    searchThroughCuts(seed, true);
  }

  /** Four of one router's links to servers are cut one way too. */
  private static void searchThroughCuts(long seed, boolean clientsUseThatRouter) {
    var run = new Outages(seed, 6, 1, 24).settle();
    var wide = new WideSearches(run.cluster, run.tally, 1);
    Address router = run.cluster.routers.getLast().address;
    if (!clientsUseThatRouter) {
      run.cluster.routers.removeLast();
    }
    run.runMillis(3000);

    for (int step = 0; step < 200; step++) {
      if (step % 20 == 0 && step < 120) {
        run.world.cut(
            run.cluster.any(run.cluster.servers).address,
            run.cluster.any(run.cluster.servers).address);
      }
      if (step % 20 == 10 && step < 80) {

        Address server = run.cluster.any(run.cluster.servers).address;
        boolean outward = step % 40 == 10;
        run.world.cut(outward ? router : server, outward ? server : router);
      }
      var _ = wide.search();
      assertThat(run.unansweredMillisOf(100)).isZero();
    }
    run.runMillis(3000);

    assertThat(run.tally.of(WideSearches.COMPLETE)).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aPairThatCannotReachEachOtherIsSplitForGood(long seed) {
    var run = new Outages(seed, new SimCluster.Shape(3, 6, 1, 24, 2, 2)).settle();
    ClusterMap map = run.cluster.map();
    List<Integer> pair = map.group(0).members();
    run.world.cut(map.server(pair.getFirst()).address(), map.server(pair.getLast()).address());
    run.runMillis(40_000);

    for (int look = 0; look < 10; look++) {
      assertThat(run.writeStallMillis()).isLessThan(4_000);
      assertThat(run.cluster.map().groups()).noneMatch(group -> group.members().containsAll(pair));
      run.runMillis(10_000);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aServerThatReachesNoOtherIsNoGroupsOnlyCopyForLong(long seed) {
    for (int id = 0; id < 6; id++) {
      var run = new Outages(seed, new SimCluster.Shape(3, 6, 1, 24, 2, 2)).settle();
      assertItGivesUpItsGroupsWhenCutOff(run, id);
    }
  }

  @Test
  void norIsOneThatLosesItsOtherLinksJustAfterItHasEvictedItsPeer() {
    var run = new Outages(1, new SimCluster.Shape(3, 6, 1, 24, 2, 2)).settle();
    ClusterMap map = run.cluster.map();
    List<Integer> pair = map.group(0).members();
    run.world.cut(map.server(pair.getFirst()).address(), map.server(pair.getLast()).address());
    run.runMillis(5_000);

    assertItGivesUpItsGroupsWhenCutOff(run, run.cluster.map().group(0).leader());
  }

  @Test
  void norIsOneThatIsCutOffWhileTheCoordinatorsAreOutOfReach() {
    for (int id = 0; id < 6; id++) {
      var run = new Outages(1, new SimCluster.Shape(3, 6, 1, 24, 2, 2)).settle();
      run.cluster.addresses().forEach(run.world::isolate);
      run.runMillis(4_000);
      run.world.heal();

      assertItGivesUpItsGroupsWhenCutOff(run, id);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butItHandsNoGroupToAHolderWhoseDiskIsOld(boolean losesPower) {
    var run = new Outages(1, new SimCluster.Shape(3, 6, 1, 24, 2, 2)).settle();
    List<Integer> pair = run.cluster.map().group(0).members();
    ServerProcess alone = run.cluster.at(run.cluster.map().server(pair.getFirst()));
    ServerProcess peer = run.cluster.at(run.cluster.map().server(pair.getLast()));
    var backup = peer.disk.backup();
    assertThat(run.writeStallMillis()).isLessThan(4_000);
    // The group can recover, but nobody can catch up.
    run.world.filter((from, _, message) -> from.equals(alone.address) && message instanceof Append);
    peer.kill();
    run.runMillis(losesPower ? 0 : 5_000);
    if (losesPower) {
      alone.cutPower();
      alone.start();
    }
    peer.disk = backup;
    peer.start();
    run.runMillis(3_000);
    assertThat(run.cluster.map().serving(run.cluster.map().group(0)))
        .containsExactly(pair.getFirst());
    Group before = run.cluster.map().group(0);

    cutOff(run, pair.getFirst());

    assertThat(run.cluster.map().group(0).epoch()).isEqualTo(before.epoch());
  }

  private static void assertItGivesUpItsGroupsWhenCutOff(Outages run, int id) {
    cutOff(run, id);

    assertThat(run.cluster.map().groups()).noneMatch(group -> group.leader() == id);
    assertThat(run.writeStallMillis()).isLessThan(4_000);
  }

  private static void cutOff(Outages run, int id) {
    ClusterMap map = run.cluster.map();
    var alone = map.server(id);
    map.servers().stream()
        .filter(other -> !other.equals(alone))
        .forEach(
            other -> {
              run.world.cut(alone.address(), other.address());
              run.world.cut(other.address(), alone.address());
            });
    run.runMillis(90_000);
  }
}
