package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Address;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators notice when all of a group's disks go back in time, and only then. */
class RollbackTest {
  private static final List<Integer> THREE = List.of(0, 1, 2);
  private static final int GROUPS = 4;

  private final Outages run = new Outages(1, 3, 1, GROUPS).settle();
  private final SimCluster cluster = run.cluster;
  private final Operator operator = new Operator(cluster);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupsWaitForTheOperatorEachTimeThatWritesAreMissing(boolean coordinatorsRestart) {
    List<LogPosition> earlier = List.of();
    for (int time = 0; time < 2; time++) {
      write();
      List<MemoryDisk> backup = run.backUp();
      write();
      cluster.servers.forEach(ServerProcess::cutPower);
      if (coordinatorsRestart) {
        THREE.forEach(cluster.coordinators::cutPower);
        THREE.forEach(cluster.coordinators::start);
      }
      run.restartOn(backup);
      apply(new Command.AcceptRollback(earlier));
      run.runMillis(10_000);

      assertThat(cluster.map().groups()).allMatch(group -> cluster.map().serving(group).isEmpty());
      earlier = rolledBack();
      assertThat(earlier).hasSize(GROUPS);
      apply(new Command.AcceptRollback(earlier));
      forgetTheLostWrites();
      assertItGoesOn();
    }
  }

  /** What else happens between the last write and the start on old disks. */
  enum Meanwhile {
    NOTHING,
    EPOCHS_RISE,
    COORDINATORS_RESTART,
    COORDINATORS_ARE_PUT_BACK,
    GROUPS_RESTART_AND_COORDINATORS_ARE_PUT_BACK
  }

  @ParameterizedTest
  @EnumSource
  void writesThatOnlyRoutersKnowOfAreMissedAloudAndOnce(Meanwhile meanwhile) {
    write();
    List<MemoryDisk> backup = run.backUp();
    List<byte[]> mapLogs = THREE.stream().map(i -> cluster.coordinators.disk(i).read()).toList();
    if (meanwhile == Meanwhile.COORDINATORS_ARE_PUT_BACK) {
      THREE.forEach(_ -> run.restartOn(run.backUp()));
    }
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    if (meanwhile == Meanwhile.GROUPS_RESTART_AND_COORDINATORS_ARE_PUT_BACK) {
      run.restartOn(run.backUp());
    }
    cluster.servers.forEach(ServerProcess::cutPower);
    if (meanwhile == Meanwhile.EPOCHS_RISE) {
      cluster.map().groups().forEach(this::evictAFollower);
    } else if (meanwhile != Meanwhile.NOTHING) {
      THREE.forEach(cluster.coordinators::kill);
      if (meanwhile != Meanwhile.COORDINATORS_RESTART) {
        THREE.forEach(i -> cluster.coordinators.disk(i).replace(mapLogs.get(i)));
      }
      THREE.forEach(cluster.coordinators::start);
    }
    run.restartOn(backup);

    assertThat(rolledBack()).hasSize(GROUPS);
    assertThat(cluster.map().groups()).allMatch(group -> cluster.map().serving(group).isEmpty());

    apply(new Command.AcceptRollback(rolledBack()));
    forgetTheLostWrites();
    cluster.awaitRest(Duration.ofMinutes(3));
    run.restartOn(run.backUp());
    assertItGoesOn();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void routersThatAreCutOffFromTheCoordinatorsAreAskedToo(boolean coordinatorsRestart) {
    write();
    List<MemoryDisk> backup = run.backUp();
    for (RouterProcess router : cluster.routers) {
      for (Address coordinator : cluster.config.coordinators()) {
        run.world.cut(router.address, coordinator);
        run.world.cut(coordinator, router.address);
      }
    }
    run.runMillis(10_000);
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    cluster.servers.forEach(ServerProcess::cutPower);
    if (coordinatorsRestart) {
      THREE.forEach(cluster.coordinators::kill);
      THREE.forEach(cluster.coordinators::start);
    }
    run.runMillis(60_000);
    run.restartOn(backup);

    assertThat(rolledBack()).hasSize(GROUPS);
  }

  @Test
  @KnownBug(
      value = "old-disks-before-the-coordinators-hear",
      failsAt = "the groups that miss writes")
  void writesAreMissedThoughTheirRoutersHaveRestartedToo() {
    write();
    List<MemoryDisk> backup = run.backUp();
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    cluster.servers.forEach(ServerProcess::cutPower);
    cluster.routers.forEach(RouterProcess::kill);
    cluster.routers.forEach(RouterProcess::startIfDown);
    run.restartOn(backup);

    assertThat(rolledBack()).as("the groups that miss writes").hasSize(GROUPS);
  }

  private void evictAFollower(Group group) {
    var kept = new ArrayList<>(group.inSync());
    kept.remove(kept.getFirst().server() == group.leader() ? 1 : 0);
    apply(new Command.ChangeGroup(group.id(), group.epoch(), group.leader(), kept, false));
  }

  @Test
  void aPowerCutAtTheInstantOfAWriteIsNoLossAndADeadRouterHoldsUpNoRestart() {
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    cluster.servers.forEach(ServerProcess::cutPower);
    cluster.routers.getLast().kill();
    cluster.servers.forEach(ServerProcess::start);
    run.runMillis(20_000);

    assertThat(run.everyGroupAnswers()).isTrue();
  }

  @Test
  void oneCurrentDiskEndsTheWait() {
    List<MemoryDisk> backup = run.backUp();
    write();
    MemoryDisk current = run.backUp().getLast();
    run.restartOn(backup);
    assertThat(rolledBack()).hasSize(GROUPS);

    run.restartOn(List.of(backup.get(0), backup.get(1), current));

    assertItGoesOn();
  }

  @Test
  void learningOfCommitsMakesNoVersionOfTheMap() {
    run.runMillis(30_000);
    long version = cluster.map().version();
    THREE.forEach(_ -> write());

    assertThat(cluster.map().version()).isEqualTo(version);
  }

  @Test
  void aBackupThatLacksOnlyLaterEpochsIsNoLoss() {
    write();
    List<MemoryDisk> backup = run.backUp();
    run.restartOn(run.backUp());
    run.restartOn(backup);

    assertItGoesOn();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatWereGivenUpAreNotMissedAgainEvenByARestoredMapLog(boolean byDeclareLost) {
    List<MemoryDisk> backup = run.backUp();
    for (int round = 0; round < 20; round++) {
      write();
    }
    List<byte[]> mapLogs = THREE.stream().map(i -> cluster.coordinators.disk(i).read()).toList();
    var lateReport = new LogPosition(0, cluster.map().group(0).epoch(), 99, 99, 99);
    run.restartOn(backup);
    if (byDeclareLost) {
      THREE.forEach(server -> apply(new Command.DeclareLost(server)));
      run.restartOn(backup);
    } else {
      apply(new Command.AcceptRollback(rolledBack()));
    }
    forgetTheLostWrites();
    assertItGoesOn();

    apply(new Command.NoteCommits(List.of(lateReport)));
    run.restartOn(run.backUp());
    assertItGoesOn();

    cluster.servers.forEach(ServerProcess::cutPower);
    THREE.forEach(cluster.coordinators::kill);
    THREE.forEach(i -> cluster.coordinators.disk(i).replace(mapLogs.get(i)));
    THREE.forEach(cluster.coordinators::start);
    run.restartOn(run.backUp());
    assertItGoesOn();
  }

  /** Writes to every group, and gives the coordinators the time that the manual states. */
  private void write() {
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    run.runMillis(2_000);
  }

  /** The clients' checks would rightly object to them, so the test goes on in another index. */
  private void forgetTheLostWrites() {
    operator.createIndex(
        "after-" + run.ledger.indexId, id -> run.ledger = new Ledger(id, 5 * GROUPS));
    cluster.await(operator::idle, Duration.ofSeconds(30), () -> "no index");
  }

  private List<LogPosition> rolledBack() {
    return cluster.coordinators.get(cluster.coordinators.leader()).standing().rolledBack();
  }

  private void apply(Command command) {
    operator.order(command, outcome -> assertThat(outcome).isInstanceOf(Outcome.Applied.class));
    cluster.await(operator::idle, Duration.ofSeconds(30), () -> "no outcome");
  }

  private void assertItGoesOn() {
    cluster.awaitRest(Duration.ofMinutes(3));
    assertThat(rolledBack()).isEmpty();
    write();
  }
}
