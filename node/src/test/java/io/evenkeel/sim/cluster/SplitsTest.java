package io.evenkeel.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.store.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What splits cost, and the faults around them that random runs may not have. */
class SplitsTest {
  private static final List<Integer> THREE = List.of(0, 1, 2);
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final int GROUPS = 6;

  private final Outages run = new Outages(1, 3, 1, GROUPS).settle();
  private final SimCluster cluster = run.cluster;
  private final Operator operator = new Operator(cluster);

  @Test
  void groupsSplitAsServersAreAddedAndNobodyWaitsLong() {
    var shuffler = new Shuffler(cluster, run.tally);
    cluster.repeat(500, () -> shuffler.moveSome(0));
    while (cluster.servers.size() < 21) {
      cluster.addServer();
    }
    for (int round = 0; round < 300; round++) {
      assertThat(run.writeStallMillis()).isLessThan(500);
      assertThat(run.unansweredMillisOf(100)).isLessThanOrEqualTo(20);
    }
    cluster.awaitRest(LIMIT);

    assertThat(cluster.map().groups()).hasSize(8 * GROUPS);
    assertThat(cluster.map().servers())
        .allMatch(each -> cluster.map().groupsOf(each.id()).size() >= 6);
    audit();
  }

  @ParameterizedTest(name = "server {0}")
  @ValueSource(ints = {0, 1, 2})
  void aServerThatFreezesJustAsItsGroupSplitsStopsNoSearch(int victim) {
    write();
    operator.order(new Command.WantGroups(GROUPS + 1), _ -> {});
    run.world.runUntil(() -> cluster.map().groups().size() > GROUPS, LIMIT);
    cluster.servers.get(victim).node.pause();

    assertThat(run.writeStallMillis()).isLessThan(3_000);
    assertThat(run.unansweredMillisOf(5_000)).isZero();
  }

  @Test
  void disksFromBeforeTwoRoundsOfSplitsHaveEveryListing() {
    write();
    List<MemoryDisk> backup = run.backUp();
    splitUpTo(4 * GROUPS);
    run.restartOn(backup);

    cluster.awaitRest(LIMIT);
    audit();
  }

  @ParameterizedTest(name = "group {0} has the listings of {1}")
  @CsvSource({"0, 6", "6, 0", "11, 5"})
  void listingsThatARescueLeftInTheWrongHalfAreSetAside(int group, int other) {
    write();
    splitUpTo(2 * GROUPS);
    run.runMillis(30_000);
    assertThat(cluster.servers).allMatch(server -> server.disk.beside.size() == 0);
    List<MemoryDisk> disks = run.backUp();
    disks.forEach(disk -> disk.addStrays(group, other));

    run.restartOn(disks);
    run.runMillis(30_000);

    assertThat(disks.stream().flatMap(disk -> disk.beside.toString(UTF_8).lines()))
        .map(line -> line.split("\"", -1)[3])
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            run.ledger.inGroup(other, cluster.map().ranges()).stream()
                .map(each -> each.id)
                .toList());
    cluster.awaitRest(LIMIT);
    audit();
  }

  @Test
  void bothHalvesNoticeThatTheyLackWritesFromBeforeTheirSplit() {
    write();
    List<MemoryDisk> backup = run.backUp();
    write();
    cluster.servers.forEach(ServerProcess::kill);
    operator.order(
        new Command.WantGroups(GROUPS + 1),
        _ -> operator.order(new Command.Split(0, cluster.map().group(0).epoch()), _ -> {}));
    cluster.await(operator::idle, LIMIT, () -> "no outcome");
    run.restartOn(backup);

    assertThat(cluster.coordinators.get(cluster.coordinators.leader()).standing().rolledBack())
        .extracting(LogPosition::group)
        .contains(0, GROUPS);
  }

  @ParameterizedTest(name = "servers restart: {0}")
  @ValueSource(booleans = {false, true})
  void coordinatorsFromABackupLearnOfSplitsFromTheServers(boolean serversRestart) {
    List<byte[]> mapLogs = THREE.stream().map(i -> cluster.coordinators.disk(i).read()).toList();
    splitUpTo(2 * GROUPS + 1);
    write();
    THREE.forEach(cluster.coordinators::kill);
    THREE.forEach(i -> cluster.coordinators.disk(i).replace(mapLogs.get(i)));
    THREE.forEach(cluster.coordinators::start);
    if (serversRestart) {
      run.restartOn(run.backUp());
    }

    cluster.await(
        () -> cluster.coordinators.map().groups().size() == 2 * GROUPS + 1,
        LIMIT,
        () -> "no merge");
    cluster.awaitRest(LIMIT);
    audit();
  }

  @Test
  void aServerThatIsLowOnRoomCopiesNoHalfAndHandsGroupsOver() {
    var shuffler = new Shuffler(cluster, run.tally);
    cluster.repeat(500, () -> shuffler.moveSome(0));
    write();
    cluster.servers.getFirst().disk.space = Level.LOW;
    operator.order(new Command.WantGroups(2 * GROUPS), _ -> {});
    run.runMillis(2_000);
    assertThat(cluster.servers.getFirst().run().store().groups()).hasSize(GROUPS);
    cluster.addServer();
    run.runMillis(30_000);
    assertThat(cluster.map().groupsOf(0))
        .isNotEmpty()
        .allMatch(group -> cluster.map().ranges().depth(group.id()) == 0);
    assertThat(cluster.map().groupsOf(3)).isNotEmpty();

    cluster.servers.getFirst().disk.space = Level.AMPLE;
    splitUpTo(2 * GROUPS);
  }

  @Test
  void serversThatHalvesWouldFillAreRelievedBeforeARoundBegins() {
    var shuffler = new Shuffler(cluster, run.tally);
    cluster.repeat(500, () -> shuffler.moveSome(0));
    write();
    cluster.servers.forEach(each -> each.disk.tight = true);
    run.runMillis(2_000);
    THREE.forEach(_ -> cluster.addServer());
    run.runMillis(60_000);
    assertThat(cluster.map().isSplitting()).isFalse();
    assertThat(THREE).allMatch(id -> cluster.map().groupsOf(id).size() == GROUPS / 2);

    cluster.servers.forEach(each -> each.disk.tight = false);
    cluster.await(() -> cluster.map().groups().size() == 2 * GROUPS, LIMIT, () -> "no splits");
  }

  @Test
  void aRoundPausesWhileAMemberHasNoRoomForAHalf() {
    write();
    cluster.servers.getFirst().disk.tight = true;
    operator.order(new Command.WantGroups(2 * GROUPS), _ -> {});
    run.runMillis(10_000);
    assertThat(cluster.map().groups()).hasSize(GROUPS);

    cluster.servers.getFirst().disk.tight = false;
    splitUpTo(2 * GROUPS);
  }

  @Test
  void aNewServerGetsGroupsWhileARoundWaitsForOneThatIsDown() {
    Outages wide = new Outages(1, 9, 1, 24).settle();
    SimCluster nine = wide.cluster;
    List<Integer> dead = nine.map().group(0).members();
    List<Integer> sound =
        nine.map().groups().stream()
            .filter(group -> group.members().stream().noneMatch(dead::contains))
            .map(Group::id)
            .toList();
    dead.forEach(id -> nine.at(nine.map().server(id)).kill());
    new Operator(nine).order(new Command.WantGroups(48), _ -> {});
    nine.await(() -> nine.map().isSplitting(), LIMIT, () -> "no round");
    THREE.forEach(_ -> nine.addServer());
    wide.runMillis(60_000);

    assertThat(sound)
        .isNotEmpty()
        .as("the members of sound groups")
        .flatMap(id -> nine.map().group(id).members())
        .containsAnyOf(9, 10, 11);
  }

  private void splitUpTo(int groups) {
    operator.order(new Command.WantGroups(groups), _ -> {});
    cluster.await(() -> cluster.map().groups().size() == groups, LIMIT, () -> "no splits");
  }

  private void write() {
    assertThat(run.writeStallMillis()).isLessThan(3_000);
    run.runMillis(2_000);
  }

  private void audit() {
    new FinalAudit(cluster, run.clients, run.ledger).run();
  }
}
