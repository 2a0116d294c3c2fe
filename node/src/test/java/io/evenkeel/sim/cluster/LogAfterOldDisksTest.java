package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.sim.SimDisk;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.testing.KnownBug;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a log gives after its whole cluster was put back from a copy of its disks. */
class LogAfterOldDisksTest {
  private static final String UNLOGGED = "{'type': 'fs', 'settings': {'location': 'r'}}";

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
          assertThat(ids(run, givenUp)).containsExactly(1, 2);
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
          assertThat(ids(run, "latest")).containsExactly(2);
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
            assertThat(ids(run, "latest")).as("rolled forward").containsExactly(1, id);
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
          run.ok("POST", "/_snapshot/r/s/_restore?wait_for_completion", "{'until': 'latest'}");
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
          assertThat(ids(run, end.group(1))).containsExactly(1, 2);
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
          assertThat(ids(run, givenUp)).containsExactly(1, 2);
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
  void aCopyThatStartsBesideTheClusterDoesNotTakeItsLog() {
    play(
        run -> {
          run.begin("1s");
          long now = run.add(2);
          Branch own = Branches.in(run.blobs()).all().getFirst();
          Branch copys = own.next(1, own.beganMillis(), now, now);
          copys.store(run.blobs());
          long moment = run.add(3);
          run.pass(3);

          assertThat(Branches.in(run.blobs()))
              .isEqualTo(new Branches(List.of(own, copys), List.of(copys)));
          run.add(4);
          assertThat(ids(run, moment)).containsExactly(1, 2, 3);
          assertThat(ids(run, "latest")).containsExactly(1, 2, 3, 4);
        });
  }

  @Test
  void theCopyHasNoLogUntilTheOriginalHasStopped() {
    play(
        run -> {
          run.begin("1s");
          Runnable putBack = copyDisks(run);
          long originals = run.add(2);
          run.pass(3);
          putBack.run();
          run.add(3);
          run.pass(15);
          Branches.in(run.blobs()).all().getLast().setAside(run.blobs());
          run.pass(15);

          assertThat(run.get("/_cluster/health")).contains("yellow", "another running copy");
          assertThat(run.restore("latest").status()).isEqualTo(409);
          assertThat(ids(run, originals)).containsExactly(1, 2);
          run.pass(300);
          assertThat(ids(run, run.add(4))).containsExactly(1, 3, 4);
        });
  }

  @Test
  void aClusterThatHasRestartedWritesUnderANewLabelAsACopyWould() {
    play(
        run -> {
          run.begin("1s");
          Branch first = Branches.in(run.blobs()).all().getFirst();
          run.restartRouters(_ -> {});
          assertThat(Branches.in(run.blobs()).all()).containsExactly(first);
          run.pass(3);
          var log = new Log(run.blobs());
          var earlier = new ArrayList<String>();
          whileStopped(run, () -> earlier.addAll(log.rounds()));
          run.pass(15);

          assertThat(log.rounds().stream().filter(round -> !earlier.contains(round)))
              .isNotEmpty()
              .noneMatch(round -> first.labels(Log.uuidOf(round)));
          assertThat(Branches.in(run.blobs()).all()).allMatch(each -> each.number() == 0);
        });
  }

  @Test
  void anEarlierLabelNeedsNoProofOnceTheLastHasALaterFile() {
    play(
        run -> {
          run.begin("1s");
          Branch first = Branches.in(run.blobs()).all().getFirst();
          whileStopped(run, () -> {});
          run.pass(15);
          // Nobody who is left noted it, as with a snapshot that spanned the restart.
          long unnoted = run.cluster.whole.time.millis();
          new Log(run.blobs()).append(first, unnoted, new Log.Round(List.of()));
          run.pass(3);
          long moment = run.add(2);
          run.restartRouters(_ -> {});

          assertThat(Branches.in(run.blobs()).all()).allMatch(each -> each.number() == 0);
          assertThat(ids(run, moment)).containsExactly(1, 2);
        });
  }

  /** The original learns of the copy in its next round, in a restore, or on another router. */
  @ParameterizedTest
  @ValueSource(strings = {"round", "restore", "router"})
  void aRoundThatACopyAddsToTheBranchHidesNoWrite(String next) {
    play(
        run -> {
          run.begin("1m");
          run.pass(60);
          run.add(2);
          var log = new Log(run.blobs());
          Branch own = Branches.in(run.blobs()).all().getFirst();
          long now = run.add(3);
          Log.Part last = log.read(log.rounds().getLast()).parts().getFirst();
          Branch copys = own.relabelled(0, now);
          copys.store(run.blobs());
          String round = log.append(copys, now, new Log.Round(List.of(afterRestart(last, now))));
          switch (next) {
            case "round" -> run.pass(65);
            case "router" -> run.restartRouters(_ -> {});
            default -> {}
          }

          assertThat(ids(run, now)).containsExactly(1, 2, 3);
          assertThat(ids(run, "latest")).containsExactly(1, 2, 3);
          assertThat(ids(run, run.add(4))).containsExactly(1, 2, 3, 4);
          assertThat(Branches.in(run.blobs()))
              .isEqualTo(new Branches(List.of(own, copys), List.of(copys)));
          assertThat(log.rounds()).contains(round);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOriginalThatRestartsJustAfterACopyBeganKeepsItsLog(boolean whole) {
    play(
        run -> {
          run.begin("1m");
          run.pass(60);
          run.add(2);
          long moment = run.add(3);
          run.pass(2);
          addRoundOfACopy(run);
          if (whole) {
            whileStopped(run, () -> {});
          } else {
            run.cluster.servers.forEach(ServerProcess::kill);
            run.cluster.servers.forEach(ServerProcess::start);
          }
          run.pass(70);

          assertThat(ids(run, moment)).containsExactly(1, 2, 3);
          assertThat(ids(run, "latest")).containsExactly(1, 2, 3);
        });
  }

  @Test
  void aMomentAtWhichACopyShippedUnnoticedIsRefused() {
    play(
        run -> {
          run.begin("1s");
          long before = run.add(2);
          run.pass(3);
          run.cluster.routers.forEach(RouterProcess::kill);
          Branch copys = addRoundOfACopy(run);
          run.pass(310);
          long moment = run.cluster.whole.time.millis();
          addRound(run, copys);
          run.restartRouters(_ -> {});

          assertThat(run.restore(moment).toString()).contains("status=409", "another copy");
          assertThat(ids(run, before)).containsExactly(1, 2);
          assertThat(ids(run, run.add(3))).containsExactly(1, 2, 3);
        });
  }

  /** This cluster is the copy, and the original's last round came after it had looked. */
  @Test
  void aLastRoundOfTheOriginalIsNotMixedWithTheCopys() {
    play(
        run -> {
          run.begin("1s");
          Branch originals = Branches.in(run.blobs()).all().getFirst();
          var log = new Log(run.blobs());
          var last = new ArrayList<String>();
          whileStopped(run, () -> last.add(log.rounds().getLast()));
          run.pass(15);
          long late = Log.millisOf(last.getFirst()) + 1000;
          Log.Part part = log.read(last.getFirst()).parts().getFirst();
          log.append(originals, late, new Log.Round(List.of(afterRestart(part, late))));

          assertThat(run.restore(run.add(2)).toString()).contains("status=409", "another copy");
        });
  }

  @Test
  void aSnapshotThatACopyHasFinishedIsRefused() {
    play(
        run -> {
          run.ok("PUT", SnapshotRun.REPOSITORY, UNLOGGED);
          run.snapshot();
          run.pass(3);
          var archive = new Archive(run.blobs());
          Archive.Snapshot own = archive.read(archive.ids()).getFirst();
          var copys = new SnapshotId("both", Branches.in(run.blobs()).all().getFirst().unique());
          archive.begin(copys, own.start());
          long now = run.cluster.whole.time.millis();
          archive.finish(copys, archive.store(copys, archive.manifest(own.id()), Map.of(), now));
          run.pass(10);
          String restore = SnapshotRun.REPOSITORY + "/%s/_restore?wait_for_completion";
          String renamed = "{'rename_pattern': '.+', 'rename_replacement': 'copy'}";

          assertThat(run.send("POST", restore.formatted("both"), renamed).toString())
              .contains("status=409", "another copy");
          run.ok("POST", restore.formatted("s"), renamed);
        });
  }

  /** To the servers, a copy that began while they were all down is a history that they lost. */
  @Test
  @KnownBug(value = "copy-supplies-moments", failsAt = "a moment of the original's")
  void aCopyThatRanOnlyWhileItsOriginalWasDownSuppliesNoMoment() {
    play(
        run -> {
          run.begin("1m");
          run.pass(60);
          run.add(2);
          var moments = new ArrayList<Long>();
          whileStopped(
              run,
              () -> {
                run.pass(5);
                moments.add(run.cluster.whole.time.millis());
                addRoundOfACopy(run);
                run.pass(5);
              });
          run.pass(15);

          if (run.restore(moments.getFirst()).status() == 200) {
            assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt())
                .as("a moment of the original's")
                .isEqualTo(2);
          }
        });
  }

  private static Branch addRoundOfACopy(BackupScript run) {
    Branch own = Branches.in(run.blobs()).all().getLast();
    Branch copys = own.relabelled(0, run.cluster.whole.time.millis());
    copys.store(run.blobs());
    addRound(run, copys);
    return copys;
  }

  private static void addRound(BackupScript run, Branch label) {
    var log = new Log(run.blobs());
    long now = run.cluster.whole.time.millis();
    Log.Part last = log.read(log.rounds().getLast()).parts().getFirst();
    log.append(label, now, new Log.Round(List.of(afterRestart(last, now))));
  }

  @Test
  void aCopyWhoseLabelIsSetAsideShipsNoMore() {
    play(
        run -> {
          run.begin("1s");
          whileStopped(run, () -> {});
          run.pass(15);
          Branches.in(run.blobs()).all().getLast().setAside(run.blobs());
          run.pass(3);
          List<String> rounds = new Log(run.blobs()).rounds();
          run.pass(20);

          assertThat(run.get("/_cluster/health")).contains("yellow", "another running copy");
          assertThat(new Log(run.blobs()).rounds()).isEqualTo(rounds);
        });
  }

  @Test
  void aCopyWritesNoEndToTheSnapshotThatItsOriginalIsTaking() {
    play(
        run -> {
          run.begin("1s");
          var archive = new Archive(run.blobs());
          var _ =
              run.sendUntil(
                  SnapshotRun.call("PUT", SnapshotRun.REPOSITORY + "/both?wait_for_completion", ""),
                  () -> archive.ids().size() == 2);
          long now = run.cluster.whole.time.millis();
          var log = new Log(run.blobs());
          Branch own = Branches.in(run.blobs()).all().getFirst();
          log.append(own, now + 60_000, log.read(log.rounds().getLast())); // The original's.
          run.pass(30);

          assertThat(run.get(SnapshotRun.REPOSITORY + "/both")).contains("FAILED");
          assertThat(archive.read(archive.ids()).getLast().end()).isNull();
        });
  }

  /** The others may restart while it is frozen, and so write under a label that it never noted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFrozenServerDoesNotMakeShippedRoundsPassForACopys(boolean othersRestart) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 1, 3, 2),
            run -> {
              run.begin("10s");
              run.pass(12);
              ServerProcess frozen = run.cluster.servers.getFirst();
              List<ServerProcess> others = run.cluster.servers.subList(1, 3);
              List<MemoryDisk> images = others.stream().map(each -> each.disk.backup()).toList();
              frozen.node.pause();
              run.pass(12);
              if (othersRestart) {
                others.forEach(ServerProcess::kill);
                others.forEach(ServerProcess::start);
                run.restartRouters(_ -> {});
              }
              long moment = run.add(2);
              assertThat(ids(run, moment)).containsExactly(1, 2);
              List<String> rounds = new Log(run.blobs()).rounds();
              others.forEach(ServerProcess::kill);
              IntStream.range(0, 2).forEach(i -> others.get(i).disk = images.get(i));
              frozen.node.resume();
              others.forEach(ServerProcess::start);
              run.pass(40);
              run.ok("POST", "/_evenkeel/accept_rollback", "");
              run.pass(40);

              assertThat(new Log(run.blobs()).rounds()).containsAll(rounds);
              assertThat(ids(run, moment)).containsExactly(1, 2);
              assertThat(ids(run, run.add(3))).containsExactly(1, 3);
            })
        .run();
  }

  /** What an idle copy of the cluster ships first. */
  private static Log.Part afterRestart(Log.Part last, long millis) {
    return new Log.Part(
        last.index(),
        last.definition(),
        last.stretches().stream()
            .map(
                each -> {
                  var to = new Mark(each.to().epoch() + 2, each.to().nextSeqNo());
                  return new Stretch(each.range(), each.to(), to, millis, 0, "", List.of());
                })
            .toList());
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

          assertThat(ids(run, between)).containsExactly(1, 3);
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

  /** Those of the listings that a restore gives. */
  private static List<Integer> ids(BackupScript run, Object until) {
    var _ = run.restoredUntil(until);
    List<String> ids = run.ok("GET", "/copy/_search", "").findValuesAsText("_id");
    run.ok("DELETE", "/copy", "");
    return ids.stream().map(Integer::valueOf).sorted().toList();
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

  /** Returns what puts the copies back. */
  private static Runnable copyDisks(BackupScript run) {
    var images = new ArrayList<Runnable>();
    whileStopped(run, () -> images.add(imagesOf(run)));
    run.pass(15);
    return () -> whileStopped(run, images.getFirst());
  }

  /** Returns what gives the stopped nodes their disks as they are now. */
  private static Runnable imagesOf(BackupScript run) {
    var steps = new ArrayList<Runnable>();
    for (ServerProcess server : run.cluster.servers) {
      MemoryDisk copy = server.disk.backup();
      steps.add(() -> server.disk = copy.backup());
    }
    for (int i = 0; i < run.cluster.coordinators.count(); i++) {
      SimDisk disk = run.cluster.coordinators.disk(i);
      byte[] copy = disk.read();
      steps.add(() -> disk.restore(copy));
    }
    return () -> steps.forEach(Runnable::run);
  }

  private static void whileStopped(BackupScript run, Runnable meanwhile) {
    stop(run);
    run.operator.kill();
    meanwhile.run();
    start(run, run.cluster.servers);
    run.cluster.awaitRest(SeededRun.RECOVERY_LIMIT);
  }

  private static void stop(BackupScript run) {
    SimCluster cluster = run.cluster;
    cluster.routers.forEach(RouterProcess::kill);
    cluster.servers.forEach(ServerProcess::kill);
    IntStream.range(0, cluster.coordinators.count()).forEach(cluster.coordinators::kill);
  }

  private static void start(BackupScript run, List<ServerProcess> servers) {
    SimCluster cluster = run.cluster;
    cluster.maps.forget();
    IntStream.range(0, cluster.coordinators.count()).forEach(cluster.coordinators::start);
    servers.forEach(ServerProcess::start);
    cluster.routers.forEach(RouterProcess::startIfDown);
  }
}
