package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimDisk;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.testing.KnownBug;
import java.util.ArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a log gives after its whole cluster was put back from a copy of its disks. */
class LogAfterOldDisksTest {
  @Test
  void laterWritesAreShipped() {
    play(
        run -> {
          run.begin("1s");
          Runnable putBack = copyDisks(run);
          run.add(2);
          run.pass(3);
          putBack.run();
          assertThat(run.restoredUntil(run.add(3))).isEqualTo(3);
        });
  }

  @Test
  @KnownBug(value = "undeleted-index-has-a-dead-log", failsAt = "old disks have undone")
  void anIndexWhoseDeletionWasUndoneIsLogged() {
    play(
        run -> {
          deleteAndPutBack(run);
          assertThat(run.restoredUntil(run.add(2))).isEqualTo(2);
        });
  }

  @Test
  void aMomentAfterAnUndoneDeletionIsRefusedWithOneThatCanBeHad() {
    play(
        run -> {
          deleteAndPutBack(run);
          assertThat(run.restore(run.add(2)).status()).isEqualTo(400);
          Matcher end =
              Pattern.compile("ends at (\\S+Z)").matcher(run.restore("latest").toString());
          assertThat(end.find()).as("latest is refused with a moment").isTrue();
          assertThat(run.restoredUntil(end.group(1))).isOne();
        });
  }

  @Test
  @KnownBug(value = "old-disks-undo-shipped-deletes", failsAt = "listings of one run")
  void latestDoesNotMixTwoRuns() {
    play(
        run -> {
          run.begin("1s");
          Runnable putBack = copyDisks(run);
          run.ok("DELETE", "/jobs/_doc/1", "");
          run.add(2);
          run.pass(3);
          putBack.run();
          assertThat(run.restoredUntil("latest")).as("listings of one run").isOne();
        });
  }

  @Test
  @KnownBug(value = "fresh-snapshot-gets-given-up-writes", failsAt = "listings since the snapshot")
  void aLaterSnapshotHasNoWriteThatWasGivenUp() {
    play(
        run -> {
          run.register("1s");
          run.ok("PUT", "/_snapshot/r/older?wait_for_completion", "");
          Runnable putBack = copyDisks(run);
          whileStopped(run, () -> {}); // The abandoned run gets the higher epochs.
          run.add(2);
          run.pass(3);
          putBack.run();
          run.snapshot();
          assertThat(run.restoredUntil(run.add(3))).as("listings since the snapshot").isEqualTo(2);
        });
  }

  @Test
  @KnownBug(
      value = "index-younger-than-the-disks-loses-its-log",
      failsAt = "listings of the restored index")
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
          run.ok("POST", "/_snapshot/r/s/_restore?wait_for_completion", "");
          run.add(2);
          run.pass(3);
          assertThat(run.restoredUntil("latest")).as("listings of the restored index").isEqualTo(2);
        });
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
    var steps = new ArrayList<Runnable>();
    whileStopped(
        run,
        () -> {
          for (ServerProcess server : run.cluster.servers) {
            MemoryDisk copy = server.disk.backup();
            steps.add(() -> server.disk = copy);
          }
          for (int i = 0; i < run.cluster.coordinators.count(); i++) {
            SimDisk disk = run.cluster.coordinators.disk(i);
            byte[] copy = disk.read();
            steps.add(() -> disk.restore(copy));
          }
        });
    return () -> whileStopped(run, () -> steps.forEach(Runnable::run));
  }

  private static void whileStopped(BackupScript run, Runnable meanwhile) {
    SimCluster cluster = run.cluster;
    cluster.routers.forEach(RouterProcess::kill);
    cluster.servers.forEach(ServerProcess::kill);
    IntStream.range(0, cluster.coordinators.count()).forEach(cluster.coordinators::kill);
    meanwhile.run();
    cluster.maps.forget();
    IntStream.range(0, cluster.coordinators.count()).forEach(cluster.coordinators::start);
    cluster.servers.forEach(ServerProcess::start);
    cluster.routers.forEach(RouterProcess::startIfDown);
    cluster.awaitRest(SeededRun.RECOVERY_LIMIT);
    run.pass(15);
  }
}
