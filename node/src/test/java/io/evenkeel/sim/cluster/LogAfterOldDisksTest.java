package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.OldDisks.UNLOGGED;
import static io.evenkeel.sim.cluster.OldDisks.copyDisks;
import static io.evenkeel.sim.cluster.OldDisks.givenUpIds;
import static io.evenkeel.sim.cluster.OldDisks.ids;
import static io.evenkeel.sim.cluster.OldDisks.imagesOf;
import static io.evenkeel.sim.cluster.OldDisks.start;
import static io.evenkeel.sim.cluster.OldDisks.stop;
import static io.evenkeel.sim.cluster.OldDisks.whileStopped;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Log;
import io.evenkeel.store.MemoryDisk;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a log gives after its whole cluster was put back from a copy of its disks. */
class LogAfterOldDisksTest {
  /** The new run stays short of the old one's sequence numbers, reaches them, or passes them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void writesThatUseMarksAgainAreShipped(int writes) {
    var oneGroup = new SimCluster.Shape(3, 3, 1, 1, 3, 2);
    new BackupScript(
            _ -> oneGroup,
            run -> {
              run.begin("1s");
              Runnable putBack = copyDisks(run);
              IntStream.rangeClosed(101, 103).forEach(run::add);
              run.pass(3);
              putBack.run();
              IntStream.rangeClosed(2, 1 + writes).forEach(run::add);
              assertThat(ids(run, "latest"))
                  .isEqualTo(IntStream.rangeClosed(1, 1 + writes).boxed().toList());
            })
        .run();
  }

  @Test
  void eachMomentHasTheWritesOfItsOwnRun() {
    play(
        run -> {
          run.begin("1s");
          Runnable putBack = copyDisks(run);
          long givenUp = run.add(2);
          run.pass(3);
          putBack.run();
          run.pass(15);
          assertThat(ids(run, run.add(3))).containsExactly(1, 3);
          assertThat(ids(run, "latest")).containsExactly(1, 3);
          assertThat(givenUpIds(run, givenUp)).containsExactly(1, 2);
        });
  }

  @Test
  void aReturnOfOneServerWithTheCoordinatorsRevivesNoWrite() {
    var everyServerHoldsAll = new SimCluster.Shape(3, 3, 1, 1, 3, 2);
    new BackupScript(
            _ -> everyServerHoldsAll,
            run -> {
              run.begin("1s");
              Runnable images = imagesOf(run);
              run.add(2);
              run.pass(3);
              SimCluster cluster = run.cluster;
              List<ServerProcess> lost =
                  List.copyOf(cluster.servers.subList(1, cluster.servers.size()));
              List<Integer> ids =
                  lost.stream().map(each -> each.entryIn(cluster.map()).id()).toList();
              stop(run);
              images.run();
              start(run, List.of(cluster.servers.getFirst()));
              replace(run, ids);
              run.add(3);
              run.pass(3);
              assertThat(ids(run, "latest")).containsExactly(1, 3);
            })
        .run();
  }

  @Test
  void anIndexWhoseDeletionWasUndoneIsLogged() {
    play(
        run -> {
          deleteAndPutBack(run);
          run.pass(15);
          assertThat(ids(run, run.add(2))).containsExactly(1, 2);
          assertThat(ids(run, "latest")).containsExactly(1, 2);
        });
  }

  @Test
  void anIndexThatAnOldMapBringsBackToNewServersIsLogged() {
    assertAnOldMapWithNewServersBeginsABranch(run -> run.ok("DELETE", "/jobs", ""));
  }

  @Test
  void anOldMapWithNewServersMixesNoHistories() {
    assertAnOldMapWithNewServersBeginsABranch(run -> run.ok("PUT", "/jobs/_alias/later", ""));
  }

  private static void assertAnOldMapWithNewServersBeginsABranch(Consumer<BackupScript> undone) {
    new BackupScript(
            _ -> new SimCluster.Shape(1, 3, 1, 1, 3, 2),
            run -> {
              run.begin("1s");
              SimCluster cluster = run.cluster;
              byte[] oldMap = cluster.coordinators.disk(0).read();
              List<Integer> ids = cluster.map().servers().stream().map(ServerInfo::id).toList();
              run.add(2);
              undone.accept(run);
              run.pass(3);
              stop(run);
              cluster.coordinators.disk(0).restore(oldMap);
              run.wentBack();
              start(run, List.of());
              replace(run, ids);
              long moment = run.add(3);
              run.pass(3);
              assertThat(ids(run, "latest")).as("writes after the return").containsExactly(3);
              assertThat(ids(run, moment)).containsExactly(3);
            })
        .run();
  }

  @Test
  void aMomentBetweenTwoRunsIsRefusedWithOneThatCanBeHad() {
    play(
        run -> {
          deleteAndPutBack(run);
          var refusal = run.restore(run.add(2));
          assertThat(refusal.status()).isEqualTo(400);
          Matcher next = Pattern.compile("until (\\S+Z)").matcher(refusal.toString());
          assertThat(next.find()).as("%s names a moment", refusal).isTrue();
          assertThat(ids(run, next.group(1))).containsExactly(1, 2);
          assertThat(ids(run, "latest")).containsExactly(1, 2);
        });
  }

  @Test
  void latestDoesNotMixTwoRuns() {
    play(
        run -> {
          run.begin("1s");
          Runnable putBack = copyDisks(run);
          run.ok("DELETE", "/jobs/_doc/1", "");
          run.add(2);
          run.pass(3);
          putBack.run();
          run.pass(15);
          assertThat(givenUpIds(run, "latest")).containsExactly(2);
        });
  }

  @Test
  void aLaterSnapshotHasNoWriteThatWasGivenUp() {
    play(
        run -> {
          run.register("1s");
          run.ok("PUT", "/_snapshot/r/older?wait_for_completion", "");
          Runnable putBack = copyDisks(run);
          whileStopped(run, () -> {}); // The abandoned run gets the higher epochs.
          run.pass(15);
          run.add(2);
          run.pass(3);
          putBack.run();
          run.snapshot();
          assertThat(run.restoredUntil(run.add(3))).as("listings since the snapshot").isEqualTo(2);
        });
  }

  @Test
  void anIndexThatTheDisksNeverHadCarriesOnItsLog() {
    play(
        run -> {
          run.ok("DELETE", "/jobs", "");
          run.register("1s");
          Runnable putBack = copyDisks(run);
          run.add(1);
          run.snapshot();
          run.pass(3);
          putBack.run();
          run.pass(15);
          run.ok("POST", "/_snapshot/r/s/_restore?wait_for_completion", "");
          run.add(2);
          run.pass(3);
          assertThat(run.restoredUntil("latest")).as("listings of the restored index").isEqualTo(2);
        });
  }

  @Test
  void latestHasAWriteFromBeforeTheLogWentOn() {
    play(
        run -> {
          run.begin("1s");
          Runnable putBack = copyDisks(run);
          run.add(2);
          run.pass(3);
          putBack.run();
          run.add(3);
          assertThat(ids(run, "latest")).containsExactly(1, 3);
        });
  }

  @Test
  void disksThatWereCopiedWhileTheyRanCanBePutBackTwice() {
    play(
        run -> {
          run.begin("1s");
          Runnable images = imagesOf(run);
          for (int id = 2; id <= 4; id++) {
            run.add(id);
            run.pass(3);
            assertThat(ids(run, "latest")).containsExactly(1, id);
            whileStopped(run, images);
            run.pass(15);
            assertThat(givenUpIds(run, "latest")).as("rolled forward").containsExactly(1, id);
          }
        });
  }

  @Test
  void anIndexIsRolledForwardInPlace() {
    play(
        run -> {
          run.begin("1s");
          Runnable putBack = copyDisks(run);
          run.add(2);
          run.pass(3);
          putBack.run();
          run.ok("DELETE", "/jobs", "");
          run.ok(
              "POST",
              "/_snapshot/r/s/_restore?wait_for_completion",
              "{'until': 'latest', 'include_given_up': true}");
          assertThat(ids(run, run.add(3))).containsExactly(1, 2, 3);
          assertThat(ids(run, "latest")).containsExactly(1, 2, 3);
        });
  }

  @Test
  void aSnapshotOfTheAbandonedRunLeadsToTheNewOneWithItsGlobalState() {
    play(
        run -> {
          run.register("1s");
          run.ok("PUT", "/_index_template/kept", "{'index_patterns': ['k*']}");
          Runnable putBack = copyDisks(run);
          run.ok("DELETE", "/_index_template/kept", "");
          run.ok("PUT", "/_index_template/lost", "{'index_patterns': ['l*']}");
          run.add(2);
          run.snapshot();
          run.ok("PUT", "/_index_template/lost-too", "{'index_patterns': ['t*']}");
          run.pass(3);
          putBack.run();
          run.pass(15);
          long moment = run.add(3);
          assertThat(ids(run, moment)).containsExactly(1, 3);
          run.ok("DELETE", "/_index_template/kept", "");
          run.ok("DELETE", "/jobs", "");
          run.ok(
              "POST",
              "/_snapshot/r/s/_restore?wait_for_completion",
              "{'include_global_state': true, 'until': '%d'}".formatted(moment));
          assertThat(run.get("/_index_template")).contains("kept").doesNotContain("lost");
        });
  }

  @Test
  void latestIsRefusedWhileNothingTellsWhetherTheOldDisksTookAWrite() {
    play(
        run -> {
          Runnable putBack = copyDisks(run);
          run.begin("1s");
          run.add(2);
          run.pass(3);
          putBack.run();
          run.add(3);
          run.register("1s");
          Matcher end =
              Pattern.compile("ends at (\\S+Z)").matcher(run.restore("latest").toString());
          assertThat(end.find()).as("latest is refused with a moment").isTrue();
          assertThat(givenUpIds(run, end.group(1))).containsExactly(1, 2);
          assertThat(ids(run, run.add(4))).containsExactly(1, 3, 4);
          assertThat(ids(run, "latest")).containsExactly(1, 3, 4);
        });
  }

  @Test
  void aMomentAtWhichAnIndexWasLostIsRefused() {
    play(
        run -> {
          run.ok("DELETE", "/jobs", "");
          run.register("1s");
          Runnable putBack = copyDisks(run);
          run.add(1);
          run.snapshot();
          run.ok("DELETE", "/jobs", "");
          run.pass(3);
          putBack.run();
          assertThat(run.restore(run.add(2)).toString()).contains("status=400", "old disks");
        });
  }

  @Test
  void aLogFromBeforeThereWereBranchesIsTheFirstBranch() {
    play(
        run -> {
          run.begin("1s");
          long unlabelled = run.add(2);
          run.pass(3);
          whileStopped(run, () -> forgetBranches(run));
          run.pass(15);
          Runnable putBack = copyDisks(run);
          assertThat(ids(run, run.add(3))).containsExactly(1, 2, 3);
          putBack.run();
          run.add(4);
          assertThat(ids(run, "latest")).containsExactly(1, 2, 4);
          assertThat(ids(run, unlabelled)).containsExactly(1, 2);
        });
  }

  @Test
  void aLogFromBeforeThereWereBranchesIsNotMixedWithALaterHistory() {
    play(
        run -> {
          run.begin("1s");
          Runnable putBack = copyDisks(run);
          long givenUp = run.add(2);
          run.pass(3);
          stop(run);
          forgetBranches(run);
          run.unmounted(
              () -> {
                putBack.run();
                whileStopped(run, () -> {});
                whileStopped(run, () -> {});
              });
          run.add(3);
          run.pass(25);
          assertThat(ids(run, "latest")).containsExactly(1, 3);
          assertThat(ids(run, givenUp)).containsExactly(1, 2);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpgradeFromBeforeThereWereBranchesNeedsNoWriteToReachLatest(boolean hadLog) {
    play(
        run -> {
          if (hadLog) {
            run.register("1s");
          } else {
            run.ok("PUT", SnapshotRun.REPOSITORY, UNLOGGED);
          }
          run.snapshot();
          run.add(2);
          run.pass(3);
          // That release saved nothing in its log's job, and dated no write without one.
          run.ok("PUT", SnapshotRun.REPOSITORY, UNLOGGED);
          whileStopped(run, () -> forgetBranches(run));
          run.register("1s");
          assertThat(ids(run, "latest")).containsExactly(1, 2);
        });
  }

  @Test
  void latestNamesThePeriodThatWasGivenUp() {
    play(
        run -> {
          run.begin("1s");
          assertThat(run.restore("latest").json().findValue("given_up")).isNull();
          run.ok("DELETE", "/copy", "");
          long kept = run.cluster.whole.time.millis();
          run.pass(3);
          Runnable putBack = copyDisks(run);
          long lost = run.add(2);
          run.pass(3);
          putBack.run();
          long used = run.add(3);

          JsonNode periods = run.restore("latest").json().at("/snapshot/given_up");
          assertThat(periods).hasSize(1);
          assertThat(millisOf(periods.at("/0/from"))).isBetween(kept, lost);
          assertThat(millisOf(periods.at("/0/until"))).isBetween(lost, used);
        });
  }

  @Test
  void soDoesAMomentInThatPeriodAndNoOther() {
    play(
        run -> {
          run.begin("1s");
          run.pass(3);
          long kept = run.cluster.whole.time.millis();
          run.pass(3);
          Runnable putBack = copyDisks(run);
          long lost = run.add(2);
          run.pass(3);
          putBack.run();
          run.pass(20);
          long used = run.add(3);

          for (long moment : List.of(kept, lost, used)) {
            JsonNode reply =
                (moment == lost ? run.restoreGivenUp(moment) : run.restore(moment)).json();
            assertThat(reply.at("/snapshot/given_up"))
                .as("%s", reply)
                .hasSize(moment == lost ? 1 : 0);
            run.ok("DELETE", "/copy", "");
          }
        });
  }

  @Test
  void anAcceptedRollbackOfEveryServerBeginsABranchThoughTheCoordinatorsKeptTheirDisks() {
    play(
        run -> {
          run.begin("1s");
          SimCluster cluster = run.cluster;
          List<MemoryDisk> images =
              cluster.servers.stream().map(each -> each.disk.backup()).toList();
          long givenUp = run.add(2);
          run.pass(3);
          stop(run);
          for (int i = 0; i < images.size(); i++) {
            cluster.servers.get(i).disk = images.get(i);
          }
          start(run, cluster.servers);
          run.pass(40);
          run.ok("POST", "/_evenkeel/accept_rollback", "");
          run.pass(30);
          run.add(3);
          run.pass(3);
          assertThat(ids(run, "latest")).containsExactly(1, 3);
          assertThat(givenUpIds(run, givenUp)).containsExactly(1, 2);
        });
  }

  @Test
  void roundsGoOnWhileTheCoordinatorsAreDown() {
    play(
        run -> {
          run.begin("1s");
          var coordinators = run.cluster.coordinators;
          IntStream.range(0, coordinators.count()).forEach(coordinators::kill);
          long moment = run.add(2);
          run.pass(8);
          var log = new Log(run.blobs());
          assertThat(log.read(log.rounds().getLast()).parts().getFirst().throughMillis())
              .isGreaterThan(moment);

          IntStream.range(0, coordinators.count()).forEach(coordinators::start);
          run.pass(15);
          assertThat(ids(run, moment)).containsExactly(1, 2);
          assertThat(Branches.in(run.blobs()).all()).hasSize(1);
        });
  }

  @Test
  void aQuickReturnToTheNewestDisksKeepsTheHistoryBetween() {
    play(
        run -> {
          run.begin("1s");
          var images = new ArrayList<Runnable>();
          whileStopped(run, () -> images.add(imagesOf(run)));
          run.add(2);
          run.pass(15);
          whileStopped(
              run,
              () -> {
                images.add(imagesOf(run));
                images.getFirst().run();
              });
          run.pass(15);
          long between = run.add(3);
          run.pass(3);
          whileStopped(run, images.getLast());
          run.pass(15);
          run.add(4);

          assertThat(givenUpIds(run, between)).containsExactly(1, 3);
          assertThat(ids(run, "latest")).containsExactly(1, 2, 4);
        });
  }

  /** It may join the other groups before the repository is back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatKeptItsDiskVouchesOnlyForItsOwnGroups(boolean joins) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 6, 1, 2, 3, 2),
            run -> {
              run.begin("1s");
              Runnable images = imagesOf(run);
              SimCluster cluster = run.cluster;
              ServerProcess kept = cluster.servers.getFirst();
              int keptId = kept.entryIn(cluster.map()).id();
              Group apart =
                  cluster.map().groups().stream()
                      .filter(group -> !group.involves(keptId))
                      .findFirst()
                      .orElseThrow();
              ServerProcess restarted =
                  cluster.servers.stream()
                      .filter(each -> apart.involves(each.entryIn(cluster.map()).id()))
                      .findFirst()
                      .orElseThrow();
              for (int i = 0; i < (joins ? 8 : 3); i++) {
                restarted.kill();
                run.pass(5);
                restarted.start();
                run.pass(10);
              }
              Runnable putBack =
                  () ->
                      whileStopped(
                          run,
                          () -> {
                            MemoryDisk newest = kept.disk;
                            images.run();
                            kept.disk = newest;
                          });
              if (joins) {
                run.unmounted(
                    () -> {
                      putBack.run();
                      ServerProcess sameZone = cluster.servers.get(3);
                      int lost = sameZone.entryIn(cluster.map()).id();
                      sameZone.kill();
                      run.pass(15);
                      run.operator.order(new Command.DeclareLost(lost), _ -> {});
                      run.pass(60);
                      assertThat(cluster.map().groups())
                          .allMatch(group -> group.inSyncServers().contains(keptId));
                    });
              } else {
                putBack.run();
              }
              run.pass(15);
              IntStream.rangeClosed(2, 9).forEach(run::add);
              run.pass(3);

              assertThat(ids(run, "latest"))
                  .isEqualTo(IntStream.rangeClosed(1, 9).boxed().toList());
            })
        .run();
  }

  @Test
  void aPlainRestartLosesNoMoment() {
    play(
        run -> {
          run.begin("1s");
          long before = run.add(2);
          whileStopped(run, () -> {});
          long after = run.add(3);
          whileStopped(run, () -> {});
          assertThat(ids(run, before)).containsExactly(1, 2);
          assertThat(ids(run, after)).containsExactly(1, 2, 3);
        });
  }

  /** A label that no branch has is as good as the random digits of an earlier release. */
  private static void forgetBranches(BackupScript run) {
    run.blobs().list("branches/").keySet().forEach(run.blobs()::delete);
  }

  private static long millisOf(JsonNode time) {
    return Instant.parse(time.asText()).toEpochMilli();
  }

  private static void replace(BackupScript run, List<Integer> lost) {
    run.pass(15);
    lost.forEach(_ -> run.cluster.addMachine());
    run.pass(30);
    lost.forEach(id -> run.operator.order(new Command.DeclareLost(id), _ -> {}));
    run.pass(60);
  }

  private static void deleteAndPutBack(BackupScript run) {
    run.begin("1s");
    Runnable putBack = copyDisks(run);
    run.ok("DELETE", "/jobs", "");
    run.pass(3);
    putBack.run();
  }
}
