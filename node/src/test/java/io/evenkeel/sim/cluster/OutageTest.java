package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What must go on through one failure, also when the cluster is slow or has just had another. */
class OutageTest {
  private static final int SEEDS = 4;
  private static final Duration THROUGHOUT = Duration.ofHours(1);

  private static List<Long> overSeeds(int seeds, LongUnaryOperator scenario) {
    return LongStream.range(0, seeds).parallel().map(scenario).boxed().toList();
  }

  @Test
  void losingAZoneWithTheLeadingCoordinatorLeavesNoGroupUnanswered() {
    assertThat(overSeeds(40, OutageTest::zoneLost)).containsOnly(0L);
  }

  private static long zoneLost(long seed) {
    var run = new Outages(seed, 6, 1, 8).settle();
    run.runMillis(4_000 + run.cluster.random().nextInt(1_000));
    loseZoneAndLeader(run);
    return run.unansweredMillisOf(6_000);
  }

  private static void loseZoneAndLeader(Outages run) {
    run.cluster.coordinators.cutPower(run.cluster.coordinators.leader());
    run.servers(server -> server.zone() == 0).forEach(ServerProcess::cutPower);
  }

  @Test
  void norDoesItWhileAColdServerOfAnotherZoneIsStillCatchingUp() {
    assertThat(overSeeds(SEEDS, OutageTest::zoneLostDuringARejoin)).containsOnly(0L);
  }

  private static long zoneLostDuringARejoin(long seed) {
    var run = new Outages(seed, 6, 1, 12).settle();
    ServerProcess cold = run.cluster.servers.get(1);
    cold.start();
    run.world.runUntil(() -> cold.run() != null, Duration.ofSeconds(5));
    cold.run().index().crawl();
    run.cluster.servers.forEach(each -> each.starve(Duration.ofSeconds(1), 2_000, THROUGHOUT));
    run.runMillis(15_000);
    loseZoneAndLeader(run);
    return run.unansweredMillisOf(15_000);
  }

  @Test
  @KnownBug(value = "survivor-waits-after-coordinators-restart", failsAt = "the survivor answers")
  void theLastMemberOfAGroupAnswersThoughMostCoordinatorsRestartedAsTheOthersDied() {
    assertThat(survivorAnswers(1)).as("after one coordinator's restart").isTrue();
    assertThat(survivorAnswers(2)).as("the survivor answers").isTrue();
  }

  private static boolean survivorAnswers(int restartedCoordinators) {
    var run = new Outages(1, 3, 1, 1).settle();
    run.runMillis(4_000);
    IntStream.range(0, restartedCoordinators).forEach(run.cluster.coordinators::cutPower);
    run.cluster.servers.subList(0, 2).forEach(ServerProcess::cutPower);
    IntStream.range(0, restartedCoordinators).forEach(run.cluster.coordinators::start);
    run.runMillis(60_000);
    return run.everyGroupAnswers();
  }

  @Test
  void serversThatKeepStallingStillEvictTheDeadBeforeTheirLeasesEnd() {
    assertThat(overSeeds(SEEDS, OutageTest::fifthLostWhileStarved)).containsOnly(0L);
  }

  private static long fifthLostWhileStarved(long seed) {
    var run = new Outages(seed, 30, 2, 120).settle();
    run.cluster.servers.forEach(each -> each.starve(Duration.ofSeconds(1), 1_000, THROUGHOUT));
    run.runMillis(10_000);
    run.servers(server -> server.zone() == 0).subList(0, 6).forEach(ServerProcess::kill);
    return run.unansweredMillisOf(25_000);
  }

  @Test
  void leasesThatKeepLapsingOnStarvedServersLeaveNoSearchIncomplete() {
    assertThat(overSeeds(SEEDS, OutageTest::searchesWhileStarved)).containsOnly(100L);
  }

  /** Returns how many of 100 were complete. */
  private static long searchesWhileStarved(long seed) {
    var run = new Outages(seed, 15, 1, 60).settle();
    var wide = new WideSearches(run.cluster, run.tally, 64);
    run.runMillis(2_000);
    run.world.weather(new SimWorld.Weather(Duration.ofMillis(300), 0, Duration.ZERO, 0, 0));
    run.cluster.servers.forEach(each -> each.starve(Duration.ofSeconds(2), 1_000, THROUGHOUT));
    for (int i = 0; i < 100; i++) {
      var _ = wide.search();
      run.runMillis(200);
    }
    run.runMillis(15_000);
    return run.tally.of(WideSearches.COMPLETE);
  }

  @Test
  void oneColdMachineDoesNotSlowTheEvictionOfAnother() {
    assertThat(overSeeds(SEEDS, OutageTest::cutAfterAColdStart)).allMatch(millis -> millis < 3_000);
  }

  /** The cut machine is in the cold one's zone, so no group has both. */
  private static long cutAfterAColdStart(long seed) {
    var run = new Outages(seed, 12, 2, 48).settle();
    List<ServerProcess> cold = run.servers(server -> server.machine == 0);
    cold.forEach(ServerProcess::start);
    cold.forEach(each -> each.starve(Duration.ofMillis(2_500), 500, Duration.ofSeconds(12)));
    run.runMillis(27_000);
    run.servers(server -> server.machine == 3).forEach(each -> run.world.isolate(each.address));
    return run.writeStallMillis();
  }

  @Test
  void earlierFreezesThatAreOverDoNotSlowTheNextEviction() {
    assertThat(overSeeds(SEEDS, OutageTest::freezeAfterAZoneFroze))
        .allMatch(millis -> millis < 3_000);
  }

  private static long freezeAfterAZoneFroze(long seed) {
    var run = new Outages(seed, 6, 1, 24).settle();
    List<ServerProcess> zone = run.servers(server -> server.zone() == 0);
    zone.forEach(each -> each.node.pause());
    run.runMillis(4_000);
    zone.forEach(each -> each.node.resume());
    run.runMillis(500);
    run.cluster.awaitRest(THROUGHOUT);
    run.runMillis(1_000);
    run.cluster.servers.get(1).node.pause();
    return run.writeStallMillis();
  }

  @Test
  void aServerThatIsCutOffDoesNotEvictTwoPeersThatAreMorePatient() {
    assertThat(overSeeds(SEEDS, OutageTest::cutOffAmongThePatient)).containsOnly(2L);
  }

  /** Returns the size of the smallest in-sync set. */
  private static long cutOffAmongThePatient(long seed) {
    var run = new Outages(seed, 3, 1, 4).settle();
    List<ServerProcess> stalling = run.cluster.servers.subList(1, 3);
    stalling.forEach(each -> each.node.pause());
    run.runMillis(900);
    stalling.forEach(each -> each.node.resume());
    run.cluster.servers.getFirst().start(); // So that it remembers no delay.
    run.runMillis(8_000);
    Address cutOff = run.cluster.servers.getFirst().address;
    run.cluster.servers.forEach(other -> run.world.cut(cutOff, other.address));
    run.runMillis(5_000);
    return run.cluster.map().groups().stream()
        .mapToLong(group -> group.inSync().size())
        .min()
        .orElseThrow();
  }

  @Test
  void slowFirstConnectionsEvictNobody() {
    assertThat(overSeeds(SEEDS, OutageTest::slowStart)).containsOnly(0L);
  }

  private static long slowStart(long seed) {
    var run = new Outages(seed, 30, 2, 120);
    var opensNanos = new HashMap<List<Object>, Long>();
    run.world.filter(
        (from, to, message) ->
            isServer(from)
                && isServer(to)
                && run.world.nowNanos()
                    < opensNanos.computeIfAbsent(
                        List.of(Set.copyOf(List.of(from, to)), message.bulky()),
                        _ ->
                            run.world.nowNanos()
                                + run.cluster.upTo(Duration.ofSeconds(12)).toNanos()));
    run.settle().runMillis(5_000);
    return run.changesOfSet();
  }

  private static boolean isServer(Address address) {
    return address.host().startsWith("server");
  }

  /**
   * Evicting one server from all its 12 groups, and taking it back, would be 24 changes. Now and
   * then only one zone stays silent, which no neighbour can tell from its loss.
   */
  @Test
  void aSuddenLoadThatSilencesManyServersForSecondsSeldomChangesASetAndStartsNoStorm() {
    assertThat(overSeeds(100, OutageTest::suddenLoad))
        .allMatch(changes -> changes < 30)
        .filteredOn(changes -> changes > 0)
        .hasSizeLessThanOrEqualTo(1);
  }

  /** Their loops run on, as when only the network thread is held up. */
  private static long suddenLoad(long seed) {
    var run = new Outages(seed, 30, 2, 120).settle();
    run.runMillis(25_000);
    for (ServerProcess server : run.cluster.servers) {
      run.world.isolate(server.address);
      run.world.after(
          run.cluster.upTo(Duration.ofSeconds(5)), () -> run.world.reconnect(server.address));
    }
    run.runMillis(15_000);
    return run.changesOfSet();
  }

  @Test
  void aServerThatHearsNobodyEvictsNobody() {
    assertThat(overSeeds(SEEDS, OutageTest::deafAmongThePatient)).containsOnly(0L);
  }

  /** Its peers' proposals are lost, as if they were more patient. Returns the sets that it cut. */
  private static long deafAmongThePatient(long seed) {
    var run = new Outages(seed, 12, 1, 48).settle();
    Address deaf = run.cluster.servers.getFirst().address;
    run.runMillis(1_000);
    run.world.filter(
        (from, to, _) -> isServer(from) && (isServer(to) ? to.equals(deaf) : !from.equals(deaf)));
    run.runMillis(12_000);
    return run.changesOfSet();
  }

  @Test
  void writesAndReadsGoOnWithNoCoordinatorEvenThroughARestartedRouter() {
    var run = new Outages(1, 6, 1, 8).settle();
    IntStream.range(0, 3).forEach(run.cluster.coordinators::cutPower);
    run.cluster.routers.forEach(RouterProcess::kill);
    run.cluster.routers.forEach(RouterProcess::startIfDown);
    run.runMillis(90_000);

    assertThat(run.writeStallMillis()).isLessThan(100);
    var _ = run.clients.read(run.ledger, run.ledger.ids);
    run.runMillis(100);

    assertThat(run.tally.of(Tally.READ)).isEqualTo(run.ledger.ids.size());
    assertThat(run.everyGroupAnswers()).isTrue();
  }
}
