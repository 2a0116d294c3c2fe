package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClocksTest {
  @ParameterizedTest
  @CsvSource({"5, false", "-5, false", "3600, true", "-3600, true"})
  void aLeadersWrongClockMovesNoWriteAcrossAMoment(int seconds, boolean jumps) {
    play(
        run -> {
          Runnable goWrong =
              () ->
                  run.cluster.whole.clockErrors.put(
                      run.cluster.servers.getFirst().address, Duration.ofSeconds(seconds));
          if (!jumps) {
            goWrong.run();
          }
          run.begin("1s");
          goWrong.run();
          IntStream.range(2, 40).forEach(run::add);
          run.pass(1);
          long moment = run.cluster.whole.time.millis() - 10;
          IntStream.range(40, 80).forEach(run::add);
          assertThat(run.restoredUntil(moment)).as("writes before the moment").isEqualTo(39);
        });
  }

  @Test
  void aMachineThatIsDownDoesNotShieldAWrongClock() {
    new BackupScript(
            _ -> new SimCluster.Shape(1, 4, 1, 16, 3, 1),
            run -> {
              var errors = run.cluster.whole.clockErrors;
              ServerProcess dying = run.cluster.servers.getLast();
              errors.put(dying.address, Duration.ofSeconds(5));
              run.begin("1s");
              dying.kill();
              run.pass(10);
              errors.put(run.cluster.servers.getFirst().address, errors.remove(dying.address));
              IntStream.range(2, 40).forEach(run::add);
              long moment = run.add(40) + 100;
              dying.startIfDown();
              run.pass(20);
              assertThat(run.restoredUntil(moment)).as("writes before the moment").isEqualTo(40);
            })
        .run();
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 2"})
  void aWrongClockStaysOutvotedAsSoundMachinesDie(int first, int second) {
    new BackupScript(
            _ -> new SimCluster.Shape(1, 4, 1, 16, 3, 1),
            run -> {
              var servers = run.cluster.servers;
              run.cluster.whole.clockErrors.put(servers.getFirst().address, Duration.ofMinutes(10));
              run.register("1s");
              run.pass(3);
              run.snapshot();
              for (int dying : new int[] {first, second}) {
                servers.get(dying).kill();
                run.pass(17);
              }
              IntStream.range(2, 40).forEach(run::add);
              long moment = run.add(40) + 100;
              servers.forEach(ServerProcess::startIfDown);
              run.pass(20);
              assertThat(run.restoredUntil(moment)).as("writes before the moment").isEqualTo(40);
            })
        .run();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aMachineVotesOnceThoughOneOfItsServersDies(int dying) {
    new BackupScript(
            _ -> new SimCluster.Shape(1, 6, 2, 24, 3, 1),
            run -> {
              var servers = run.cluster.servers;
              for (ServerProcess fast : servers.subList(2, 4)) {
                run.cluster.whole.clockErrors.put(fast.address, Duration.ofMinutes(10));
              }
              run.register("1s");
              run.pass(3);
              run.snapshot();
              servers.subList(4, 6).forEach(ServerProcess::kill);
              run.pass(5);
              // A restart loses the readings of the dead machine.
              servers.subList(0, 2).forEach(ServerProcess::kill);
              servers.subList(0, 2).forEach(ServerProcess::startIfDown);
              run.pass(30);
              servers.get(dying).kill();
              run.pass(30);
              IntStream.range(2, 40).forEach(run::add);
              long moment = run.add(40) + 100;
              servers.forEach(ServerProcess::startIfDown);
              run.pass(20);
              assertThat(run.restoredUntil(moment)).as("writes before the moment").isEqualTo(40);
            })
        .run();
  }

  @ParameterizedTest
  @ValueSource(ints = {600, -600})
  void theRoutersWrongClocksDoNotMoveASnapshot(int seconds) {
    play(
        run -> {
          skewRouters(run, seconds);
          assertASnapshotKeepsItsTime(run);
        });
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 600", "3, 1, -600", "5, 2, 600", "5, 2, -600"})
  void aMachineWithARouterAndAServerVotesOnce(int machines, int wrong, int seconds) {
    new BackupScript(
            _ -> new SimCluster.Shape(1, machines, 1, 4 * machines, 3, 1),
            run -> {
              skewRouters(run, seconds);
              for (ServerProcess server : run.cluster.servers.subList(0, wrong)) {
                run.cluster.whole.clockErrors.put(server.address, Duration.ofSeconds(seconds));
              }
              assertASnapshotKeepsItsTime(run);
            })
        .run();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, -30})
  void theRoutersWrongClocksDoNotMoveTheCreationOfAnIndex(int seconds) {
    play(
        run -> {
          skewRouters(run, seconds);
          run.begin("1s");
          long before = run.add(2);
          run.pass(3);
          run.ok("DELETE", "/jobs", "");
          run.add(3);
          run.pass(1);
          assertThat(run.restore(run.add(4)).toString()).contains("another index had its name");
          assertThat(run.restoredUntil(before)).isEqualTo(2);
        });
  }

  @Test
  void aSnapshotFromBeforeTheLogIsNotDatedByAFastRouter() {
    play(WrongClocksTest::assertLatestFollowsAFastRoutersSnapshot);
  }

  @Test
  void latestHasTheLogThoughOneMachineCannotOutvoteAFastRouter() {
    new BackupScript(
            _ -> new SimCluster.Shape(1, 2, 1, 4, 2, 1),
            run -> {
              var errors = run.cluster.whole.clockErrors;
              errors.put(run.cluster.servers.getFirst().address, Duration.ofHours(1));
              assertLatestFollowsAFastRoutersSnapshot(run);
            })
        .run();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, -5, 3_600, -3_600})
  void momentsAreRefusedWhileTwoMachinesDisagreeAndLatestHasEveryWrite(int seconds) {
    new BackupScript(
            _ -> new SimCluster.Shape(1, 2, 1, 4, 2, 1),
            run -> {
              var errors = run.cluster.whole.clockErrors;
              run.begin("1s");
              long before = run.add(2);
              run.pass(3);
              errors.put(run.cluster.servers.getFirst().address, Duration.ofSeconds(seconds));
              run.pass(3);
              IntStream.range(3, 40).forEach(run::add);
              long during = run.add(40);
              IntStream.range(41, 80).forEach(run::add);
              run.pass(3);
              assertThat(run.restoredUntil("latest")).as("while they disagree").isEqualTo(79);
              run.ok("DELETE", "/copy", "");

              errors.clear();
              run.pass(10);
              run.add(80);
              run.pass(3);
              assertThat(run.restore(during).toString()).contains("400", "the clocks disagreed");
              assertThat(run.restoredUntil(before)).isEqualTo(2);
              run.ok("DELETE", "/copy", "");
              assertThat(run.restoredUntil("latest")).as("once they agree").isEqualTo(80);
            })
        .run();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDisagreementIsRememberedThroughALongOutageOfTheRepository(boolean restarts) {
    new BackupScript(
            _ -> new SimCluster.Shape(1, 2, 1, 4, 2, 1),
            run -> {
              var errors = run.cluster.whole.clockErrors;
              run.begin("1s");
              long before = run.add(2);
              run.pass(3);
              Runnable mount = run.unmount();
              errors.put(run.cluster.servers.getFirst().address, Duration.ofMinutes(-5));
              run.pass(3);
              long during = run.add(3);
              IntStream.range(4, 40).forEach(run::add);
              errors.clear();
              if (restarts) {
                run.cluster.servers.forEach(ServerProcess::kill);
                run.cluster.servers.forEach(ServerProcess::start);
              }
              run.pass(100);
              mount.run();
              run.pass(10);

              assertThat(run.restore(during).toString()).contains("400", "the clocks disagreed");
              assertThat(run.restoredUntil(before)).isEqualTo(2);
              run.ok("DELETE", "/copy", "");
              assertThat(run.restoredUntil(run.add(40))).isEqualTo(40);
            })
        .run();
  }

  @Test
  void latestHasTheWritesFromBeforeAndAfterEveryClockWentBack() {
    play(
        run -> {
          run.begin("1s");
          var errors = run.cluster.whole.clockErrors;
          run.cluster.servers.forEach(each -> errors.put(each.address, Duration.ofHours(1)));
          run.pass(5);
          run.add(2);
          run.pass(3);
          errors.clear();
          run.pass(5);
          run.add(3);
          run.pass(3);
          assertThat(run.restoredUntil("latest")).isEqualTo(3);
        });
  }

  private static void assertLatestFollowsAFastRoutersSnapshot(BackupScript run) {
    skewRouters(run, 3_600);
    run.ok("PUT", SnapshotRun.REPOSITORY, "{'type': 'fs', 'settings': {'location': 'r'}}");
    run.snapshot();
    run.cluster.whole.clockErrors.clear();
    run.pass(3);
    run.register("1s");
    run.add(2);
    run.pass(5);
    assertThat(run.restoredUntil("latest")).as("listings at latest").isEqualTo(2);
  }

  private static void skewRouters(BackupScript run, int seconds) {
    run.cluster.routers.forEach(
        router -> run.cluster.whole.clockErrors.put(router.address, Duration.ofSeconds(seconds)));
  }

  private static void assertASnapshotKeepsItsTime(BackupScript run) {
    run.register("1s");
    long before = run.add(2);
    run.pass(2);
    run.add(3);
    run.snapshot();
    run.pass(1);
    assertThat(run.restoredUntil(run.add(4))).isEqualTo(4);
    run.ok("DELETE", "/copy", "");
    assertThat(run.restore(before).toString()).contains("Choose an earlier snapshot");
  }
}
