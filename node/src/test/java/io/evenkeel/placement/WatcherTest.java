package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.counts.CountReporter.Update;
import io.evenkeel.placement.rule.Choice;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.rule.Watch;
import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WatcherTest {
  private static final List<Integer> SERVERS = List.of(0, 1, 2);
  private static final long INDEX = 7;

  private final SimWorld world = new SimWorld(1);
  private final SimNode node = world.boot(new Address("leader", 1));
  private final Loads loads = new Loads(0);
  private int freshStarts;
  private final Watcher watcher = new Watcher(node, loads, () -> freshStarts++);

  @Test
  void nothingIsClaimedWhileAServerIsAwayAndAllIsFromItsReturn() {
    watch(true);
    watch(false, 2);
    assertThat(loads.binds(0)).isFalse();

    report(1_000, 1_000, 980);
    watch(true, 2);
    assertThat(loads.binds(0)).isTrue();
    assertThat(freshStarts).isEqualTo(2);
  }

  @Test
  void nothingIsClaimedUntilANewServerIsNearlyFull() {
    watch(true, 2);
    assertThat(loads.binds(0)).isFalse();
    report(1_000, 1_000, 800);
    assertThat(loads.binds(0)).isFalse();
    report(950, 950, 900);
    assertThat(loads.binds(0)).isTrue();
  }

  @Test
  void allIsClaimedAtOnceIfAServerHasItsGroupsAndLacksOnlyAFewListings() {
    watcher.mapChanged(
        new Watch(SERVERS, Watch.allSharing(SERVERS), SERVERS, SERVERS, 3, List.of(2), true, true));

    report(1_000, 1_000, 500);
    assertThat(loads.binds(0)).isTrue();

    report(100_000, 100_000, 50_000);
    assertThat(loads.binds(0)).isFalse();
  }

  @Test
  void deletesThatHollowAServerAfterItsReturnDoNotSuspendThePromise() {
    watch(true);
    watch(false, 2);
    report(1_000, 1_000, 980);
    watch(true, 2);

    report(1_000, 1_000, 800);
    assertThat(loads.binds(0)).isTrue();

    watch(false, 2);
    watch(true, 2);
    assertThat(loads.binds(0)).isFalse();
  }

  @Test
  void writesWaitForABriefRecountButNotForALongOne() {
    watch(true);
    watcher.receive(new Update(2, null, Map.of(), true));
    world.runFor(Duration.ofSeconds(2));
    assertThat(loads.binds(0)).isTrue();
    world.runFor(Duration.ofSeconds(2));
    assertThat(loads.binds(0)).isFalse();

    report(1_000, 1_000, 1_000);
    assertThat(loads.binds(0)).isTrue();
  }

  @Test
  void noWriteWaitsForAServerThatHasJustReturnedToCountItsWords() {
    watch(true);
    watch(true, 2);

    watcher.receive(new Update(2, null, Map.of(), true));

    assertThat(loads.binds(0)).isFalse();
  }

  @Test
  void norForItToGetItsRoomFromTheBank() {
    watch(true);
    report(1_000, 1_000, 1_000);
    watch(true, 2);
    var report = new Report(2, SteeredWords.NONE.id(), new int[] {1_000}, Map.of(), SERVERS);

    watcher.receive(new Update(2, report, Map.of(), false));
    assertThat(loads.binds(0)).isFalse();

    watcher.receive(new Update(2, report, Map.of(), true));
    assertThat(loads.binds(0)).isTrue();
  }

  @Test
  void theLastServerToReportThatAnIndexIsDeletedGetsItsShareOfTheNext() {
    watch(true);
    report(200, 200, 200);

    watcher.indexesChanged(index -> index == INDEX);
    report(200, 0, 0);

    assertThat(place(300)[0]).isBetween(95, 105);
  }

  @Test
  void onlyADeletedIndexLeavesTheTotalsAndItNeedsNoReport() {
    watch(true);
    report(200, 200, 200);

    watcher.indexesChanged(index -> index != INDEX);
    assertThat(loads.meanListings()).isEqualTo(200);

    watcher.indexesChanged(index -> index == INDEX);
    assertThat(loads.meanListings()).isZero();
  }

  @Test
  void anIndexsSizeIsKnownThoughItsListingsHaveNoSteeredWord() {
    watch(true);

    report(9_000, 10_000, 0);

    assertThat(loads.listingsOf(INDEX, WordChange.adding(new long[] {5}))).isEqualTo(10_000);
  }

  @Test
  void inALargeClusterWritesWaitUnlessFillingServersLeaveTheOthersWellAboveTheMean() {
    loads.steer(Means.of(SteeredWords.NONE, new float[] {1_000}, Set.of()));
    watcher.mapChanged(
        new Watch(
            SERVERS, Watch.allSharing(SERVERS), SERVERS, SERVERS, 30, List.of(28, 29), true, true));

    report(1_020, 1_000, 1_010);
    assertThat(loads.binds(0)).isTrue();

    report(1_080, 1_060, 1_070);
    assertThat(loads.binds(0)).isFalse();
  }

  private int[] place(int listings) {
    int[] placed = new int[SERVERS.size()];
    for (int i = 0; i < listings; i++) {
      WordChange listing = WordChange.adding(new long[0]);
      int server = new Choice(loads).best(new int[] {0, 1, 2}, listing);
      var _ = loads.charge(0, server, listing);
      placed[server]++;
    }
    return placed;
  }

  private void watch(boolean inSync, Integer... filling) {
    watcher.mapChanged(
        new Watch(
            SERVERS,
            Watch.allSharing(SERVERS),
            SERVERS,
            SERVERS,
            3,
            List.of(filling),
            inSync,
            false));
  }

  private void report(int... totals) {
    for (int server : SERVERS) {
      int[] counts = {totals[server]};
      var report = new Report(server, SteeredWords.NONE.id(), counts, Map.of(), SERVERS);
      watcher.receive(new Update(server, report, Map.of(INDEX, totals[server]), true));
    }
  }
}
