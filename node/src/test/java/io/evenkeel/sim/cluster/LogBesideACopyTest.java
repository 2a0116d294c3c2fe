package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.OldDisks.UNLOGGED;
import static io.evenkeel.sim.cluster.OldDisks.copyDisks;
import static io.evenkeel.sim.cluster.OldDisks.givenUpIds;
import static io.evenkeel.sim.cluster.OldDisks.ids;
import static io.evenkeel.sim.cluster.OldDisks.imagesOf;
import static io.evenkeel.sim.cluster.OldDisks.whileStopped;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.runtime.Address;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.Sites;
import io.evenkeel.snapshot.Sites.Site;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.work.Witness;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a log gives when a copy of its cluster runs on the same repository. */
class LogBesideACopyTest {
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
          run.pass(18);
          assertThat(Branches.in(run.blobs()).all()).containsExactly(first);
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
          Branches branches = Branches.in(run.blobs());
          assertThat(branches.all())
              .startsWith(own, copys)
              .hasSize(next.equals("router") ? 3 : 2)
              .allMatch(each -> each.number() == 0);
          assertThat(branches.rivals()).containsExactly(copys);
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

          assertThat(List.of(run.restore(moments.getFirst()), run.restore("latest")))
              .allSatisfy(
                  answer ->
                      assertThat(answer.toString())
                          .contains("status=409", "two histories", "include_given_up"));
          assertThat(ids(run, run.cluster.whole.time.millis())).containsExactly(1, 2);
        });
  }

  /**
   * The twin of the test above. The disks that return and the repository have been through the
   * same, but here the one cluster ran meanwhile, and its operator asks for those moments.
   */
  @Test
  void aClusterThatRanOnOlderDisksMeanwhileSuppliesThoseMoments() {
    play(
        run -> {
          run.begin("1m");
          run.pass(60);
          Runnable older = imagesOf(run);
          run.add(2);
          var newest = new ArrayList<Runnable>();
          whileStopped(
              run,
              () -> {
                newest.add(imagesOf(run));
                older.run();
              });
          long moment = run.cluster.whole.time.millis();
          assertThat(run.send("GET", "/jobs/_doc/2", "").status()).isEqualTo(404);
          run.pass(65);
          assertThat(Branches.in(run.blobs()).all()).map(Branch::number).containsExactly(0, 0);
          whileStopped(run, newest.getFirst());
          run.pass(15);

          run.ok("GET", "/jobs/_doc/2", "");
          assertThat(givenUpIds(run, moment)).containsExactly(1);
        });
  }

  /** The copy's disks lack that moment, so it gives it up. The original's have it. */
  @Test
  void aCopyFromOlderDisksMakesNoMomentOfTheOriginalDoubtful() {
    play(
        run -> {
          run.begin("1s");
          Runnable older = imagesOf(run);
          long originals = run.add(2);
          run.pass(3);
          var newest = new ArrayList<Runnable>();
          whileStopped(
              run,
              () -> {
                newest.add(imagesOf(run));
                older.run();
              });
          run.pass(15);
          long copys = run.add(3);
          run.pass(3);
          whileStopped(run, newest.getFirst());
          run.pass(15);

          assertThat(ids(run, originals)).containsExactly(1, 2);
          assertThat(givenUpIds(run, copys)).containsExactly(1, 3);
          assertThat(givenUpIds(run, "latest")).containsExactly(1, 3);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aThirdClusterWaitsToSeeWhetherTheOriginalRuns(boolean runs) {
    play(
        run -> {
          Answer reply = restoreAsAThirdCluster(run, 55, runs);

          assertThat(reply.status()).as("%s", reply).isEqualTo(200);
          assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt())
              .isEqualTo(runs ? 2 : 1);
        });
  }

  @Test
  @KnownBug(value = "copy-supplies-a-third-clusters-restore", failsAt = "the restored listings")
  void itIsNotGivenTheCopysHistoryWhileTheOriginalCannotShip() {
    play(
        run -> {
          Answer reply = restoreAsAThirdCluster(run, 180, true);

          assertThat(reply.status()).as("%s", reply).isIn(200, 409, 503);
          if (reply.status() == 200) {
            assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt())
                .as("the restored listings")
                .isEqualTo(2);
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"copy, false, 409", "copy, true, 200", "original, false, 200"})
  void itIsRefusedALogFromOtherCoordinatorsUnlessItAsks(String host, boolean asks, int status) {
    play(
        run -> {
          Answer reply = restoreAsAThirdCluster(run, 180, false, siteOf(host), asks);

          assertThat(reply.status()).as("%s", reply).isEqualTo(status);
          assertThat(reply.toString().contains("other coordinators")).isEqualTo(status == 409);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItIsALogFromCopiedFiles(boolean asks) {
    play(
        run -> {
          var copied = new Site(siteOf("original").coordinators(), "1".repeat(12));
          Answer reply = restoreAsAThirdCluster(run, 180, false, copied, asks);

          assertThat(reply.status()).as("%s", reply).isEqualTo(asks ? 200 : 409);
          assertThat(reply.toString().contains("copies of its servers' files")).isEqualTo(!asks);
        });
  }

  /** The copy is made of the last disks, or of some that know only an earlier label. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiedFilesAreAnotherSiteForGoodAndTheOriginalKeepsItsOwn(boolean older) {
    play(
        run -> {
          run.begin("1s");
          Site home = lastSite(run);
          List<Runnable> images = new ArrayList<>();
          restart(run, () -> images.add(imagesOf(run)));
          restart(
              run,
              () -> {
                images.add(imagesOf(run));
                images.get(older ? 0 : 1).run();
                copyFiles(run.cluster.servers);
              });
          Site copys = lastSite(run);
          assertThat(copys).isNotEqualTo(home);

          restart(run, () -> {});
          assertThat(lastSite(run)).isEqualTo(copys);
          restart(run, images.getLast());
          assertThat(lastSite(run)).isEqualTo(home);
        });
  }

  @Test
  void serversThatAreCopiedOneAtATimeKeepTheSite() {
    play(
        run -> {
          run.begin("1s");
          Site home = lastSite(run);
          for (ServerProcess server : run.cluster.servers) {
            restart(run, () -> copyFiles(List.of(server)));
            assertThat(lastSite(run)).isEqualTo(home);
          }
        });
  }

  @Test
  void twoCopiesOfOneBackupAreTwoSites() {
    play(
        run -> {
          run.begin("1s");
          List<Runnable> backup = new ArrayList<>();
          restart(
              run,
              () -> {
                copyFiles(run.cluster.servers);
                backup.add(imagesOf(run));
              });
          Branch productions = Branches.in(run.blobs()).all().getLast();
          restart(run, backup.getFirst());

          assertThat(lastSite(run)).isNotEqualTo(siteOf(run, productions));
        });
  }

  /** The others return on the disks that they had, or on copies too. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false"})
  void aCopiedServerThatIsBackFirstDoesNotDecideTheSite(int copied, boolean same) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 1, 3, 2),
            run -> {
              run.begin("1s");
              Branch first = Branches.in(run.blobs()).all().getFirst();
              List<ServerProcess> servers = run.cluster.servers;
              servers.get(2).kill();
              run.pass(5);
              servers.get(1).kill();
              run.pass(15);
              servers.get(0).kill();
              copyFiles(servers.subList(0, copied));
              run.restartRouters(_ -> servers.get(0).start());
              run.pass(30);
              assertThat(lastSite(run)).isNotEqualTo(siteOf(run, first));
              servers.get(1).start();
              run.pass(15);
              servers.get(2).start();
              run.pass(15);

              assertThat(lastSite(run).equals(siteOf(run, first))).isEqualTo(same);
            })
        .run();
  }

  @Test
  void twoRoutersThatBeginLabelsOnOneCopyGiveItOneSite() {
    play(
        run -> {
          run.begin("1s");
          Site home = lastSite(run);
          restart(run, () -> copyFiles(run.cluster.servers));
          Branch own = Branches.in(run.blobs()).all().getLast();
          Branch other = own.relabelled(0, own.beganMillis() - 1);
          var held = new Witness.Held(List.of(), run.cluster.map().ranges());
          var note = new Witness.NoteFile(other.label(), other.beganMillis(), held, false);
          for (ServerProcess server : run.cluster.servers) {
            var _ = server.node.calls().call(server.address, note, Duration.ofSeconds(1));
          }
          run.pass(1);
          Sites.store(other, new Site(home.coordinators(), other.label()), run.blobs());
          other.store(run.blobs());
          run.pass(5);

          assertThat(siteOf(run, other)).isEqualTo(siteOf(run, own)).isNotEqualTo(home);
        });
  }

  @Test
  void aCopyThatFinishesItsOriginalsSnapshotStaysAnotherSite() {
    play(
        run -> {
          run.begin("1s");
          Site home = lastSite(run);
          var archive = new Archive(run.blobs());
          var _ =
              run.sendUntil(
                  SnapshotRun.call("PUT", SnapshotRun.REPOSITORY + "/both?wait_for_completion", ""),
                  () -> archive.ids().size() == 2);
          restart(run, () -> copyFiles(run.cluster.servers));
          run.pass(15);
          assertThat(run.get(SnapshotRun.REPOSITORY + "/both")).contains("SUCCESS");
          restart(run, () -> {});

          assertThat(lastSite(run)).isNotEqualTo(home);
        });
  }

  private static void restart(BackupScript run, Runnable meanwhile) {
    int labels = Branches.in(run.blobs()).all().size();
    whileStopped(run, meanwhile);
    run.pass(15);
    assertThat(Branches.in(run.blobs()).all()).hasSizeGreaterThan(labels);
  }

  private static void copyFiles(List<ServerProcess> servers) {
    servers.forEach(server -> server.disk = server.disk.copyOfFiles());
  }

  private static Site lastSite(BackupScript run) {
    return siteOf(run, Branches.in(run.blobs()).all().getLast());
  }

  private static Site siteOf(BackupScript run, Branch label) {
    return Sites.in(run.blobs()).of(label).orElseThrow();
  }

  private static Site siteOf(String coordinator) {
    return Site.of(List.of(new Address(coordinator, 1)), Site.FIRST_DISKS);
  }

  @Test
  void aLabelNamesItsCoordinatorsAndARestartKeepsThem() {
    play(
        run -> {
          run.begin("1s");
          whileStopped(run, () -> {});
          run.pass(15);
          Sites sites = Sites.in(run.blobs());

          assertThat(Branches.in(run.blobs()).all().stream().map(sites::of))
              .hasSizeGreaterThan(1)
              .allMatch(Optional::isPresent);
          assertThat(Set.copyOf(sites.byLabel().values())).hasSize(1);
        });
  }

  private static Answer restoreAsAThirdCluster(BackupScript run, int silentSeconds, boolean runs) {
    return restoreAsAThirdCluster(run, silentSeconds, runs, siteOf("original"), false);
  }

  /**
   * The snapshot and the rounds are made to be another cluster's, so this one is the third.
   *
   * @param laterSite where the later label was begun
   */
  private static Answer restoreAsAThirdCluster(
      BackupScript run, int silentSeconds, boolean runs, Site laterSite, boolean takesGivenUp) {
    run.begin("1m");
    run.pass(60);
    var log = new Log(run.blobs());
    Log.Part before = log.read(log.rounds().getLast()).parts().getFirst();
    long moment = run.add(2);
    run.pass(60);
    Log.Part next = log.read(log.rounds().getLast()).parts().getFirst();
    long now = run.cluster.whole.time.millis();
    var originals = new Branch(1, 0, "0".repeat(12), 1, 0, 0);
    Sites.store(originals, siteOf("original"), run.blobs());
    originals.store(run.blobs());
    IndexId index = giveSnapshotTo(run, originals);
    Function<Log.Part, Log.Round> theirs =
        part -> new Log.Round(List.of(new Log.Part(index, part.definition(), part.stretches())));
    log.append(originals, now - 1, theirs.apply(before));
    Branch later = originals.relabelled(0, now);
    Sites.store(later, laterSite, run.blobs());
    later.store(run.blobs());
    log.append(later, now, theirs.apply(afterRestart(before, now)));

    Supplier<Answer> reply =
        run.send(
            0,
            Caller.LOCAL,
            "POST %s/theirs/_restore?wait_for_completion %s"
                .formatted(
                    SnapshotRun.REPOSITORY,
                    "{'rename_pattern': '.+', 'rename_replacement': 'copy', 'until': '%d', 'include_given_up': %b}"
                        .formatted(moment, takesGivenUp)));
    run.pass(silentSeconds);
    if (runs) {
      later.setAside(run.blobs());
      log.append(originals, run.cluster.whole.time.millis(), theirs.apply(next));
    }

    return reply.get();
  }

  /** Stores the first snapshot again as [theirs], and returns its index. */
  private static IndexId giveSnapshotTo(BackupScript run, Branch label) {
    var archive = new Archive(run.blobs());
    Archive.Snapshot own = archive.read(archive.ids()).getFirst();
    Manifest.Index stored = archive.manifest(own.id()).indexes().getFirst();
    var index = new IndexId("jobs", stored.id().number(), 1);
    var id = new SnapshotId("theirs", label.unique());
    var manifest =
        new Manifest(
            List.of(new Manifest.Index(index, stored.definition(), stored.pieces())), List.of());
    archive.begin(
        id,
        new Archive.Start(
            own.startMillis(), List.of(index), false, "{}", own.start().ranges(), List.of()));
    archive.finish(id, archive.store(id, manifest, Map.of(), own.end().millis()));
    return index;
  }

  /** The copy's router has the original's memory, and so names its round as that one will. */
  @Test
  void aRoundOfACopyWithTheClustersMemoryIsRefused() {
    play(
        run -> {
          run.begin("1m");
          long before = run.add(2);
          run.pass(60);
          long moment = run.add(3);
          var log = new Log(run.blobs());
          String last = log.rounds().getLast();
          long now = run.cluster.whole.time.millis();
          log.append(
              Branch.after(Log.uuidOf(last)),
              now,
              new Log.Round(List.of(afterRestart(log.read(last).parts().getFirst(), now))));
          run.pass(65);

          assertThat(run.restore(moment).toString()).contains("status=409", "its memory");
          assertThat(run.restore("latest").toString()).contains("status=409", "its memory");
          assertThat(ids(run, before)).containsExactly(1, 2);
          run.restartRouters(_ -> {});
          run.pass(130);
          run.ok("DELETE", SnapshotRun.REPOSITORY + "/s", "");
          run.snapshot();
          assertThat(ids(run, run.add(4))).containsExactly(1, 2, 3, 4);
        });
  }

  /** To a copy with its servers' memory, that is all that has happened. */
  @Test
  void aRouterThatTakesOverTheLogWritesUnderANewLabelAndLosesNoMoment() {
    play(
        run -> {
          run.begin("1m");
          run.pass(60);
          Branch first = Branches.in(run.blobs()).all().getFirst();
          long moment = run.add(2);
          var earlier = new ArrayList<String>();
          run.restartRouters(log -> earlier.addAll(log.rounds()));
          run.pass(130);

          assertThat(new Log(run.blobs()).rounds().stream().filter(each -> !earlier.contains(each)))
              .isNotEmpty()
              .noneMatch(round -> first.labels(Log.uuidOf(round)));
          assertThat(Branches.in(run.blobs()).all()).map(Branch::number).containsExactly(0, 0);
          assertThat(ids(run, moment)).containsExactly(1, 2);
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
              assertThat(givenUpIds(run, moment)).containsExactly(1, 2);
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
}
