package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** The servers' disks are full, and they drop what they kept for a log only if that is of use. */
class LogOnFullDisksTest {
  private static final double MUCH = 0.01;
  private static final double LITTLE = 0.001;
  private static final String DROPPED = "Unshipped writes were dropped";

  @Test
  void theMomentBeforeADeleteOnFullDisksIsRestored() {
    BackupScript.play(
        run -> {
          run.begin("10s");
          long moment = run.add(2);
          fill(run, MUCH);
          run.ok("DELETE", "/jobs/_doc/2", "");
          run.pass(15);
          run.cluster.servers.forEach(server -> server.disk.space = Level.AMPLE);
          run.pass(5);
          assertThat(run.restoredUntil(moment)).isEqualTo(2);
        });
  }

  @Test
  void aHistoryThatTakesLittleRoomOutlastsAnOutage() {
    BackupScript.play(
        run -> assertThat(run.restoredUntil(momentOfAnOutage(run, LITTLE))).isEqualTo(2));
  }

  @Test
  void aMomentOfTheOutageIsRightOrRefusedAndLatestHasEveryWrite() {
    BackupScript.play(
        run -> {
          var answer = run.restore(momentOfAnOutage(run, MUCH));
          if (answer.status() == 200) {
            assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt()).isEqualTo(2);
            run.ok("DELETE", "/copy", "");
          } else {
            assertThat(answer.status()).as("%s", answer).isEqualTo(400);
          }

          assertThat(run.restoredUntil("latest")).isEqualTo(3);
        });
  }

  @Test
  @KnownBug(value = "moments-among-scanned-writes", failsAt = "the restore")
  void itIsNotRefused() {
    BackupScript.play(
        run -> {
          var answer = run.restore(momentOfAnOutage(run, MUCH));
          assertThat(answer.status()).as("%s", answer).isIn(200, 400);
          assertThat(answer.status()).as("the restore: %s", answer).isEqualTo(200);
          assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt()).isEqualTo(2);
        });
  }

  private static void fill(BackupScript run, double partOfHistory) {
    for (ServerProcess server : run.cluster.servers) {
      server.disk.space = Level.FULL;
      server.disk.partTaken = partOfHistory;
    }
  }

  /** It checks that health is red from the dropping until the log has caught up. */
  private static long momentOfAnOutage(BackupScript run, double partOfHistory) {
    run.begin("1s");
    var moment = new long[1];
    run.unmounted(
        () -> {
          moment[0] = run.add(2);
          run.pass(1);
          run.add(3);
          fill(run, partOfHistory);
          run.pass(16 * 60);
          run.cluster.servers.forEach(server -> server.disk.space = Level.AMPLE);
          run.pass(5);
          String health = run.get("/_cluster/health");
          assertThat(health.contains(DROPPED) && health.contains("\"red\""))
              .as(health)
              .isEqualTo(partOfHistory == MUCH);
        });
    run.pass(20);
    assertThat(run.get("/_cluster/health")).doesNotContain(DROPPED);
    return moment[0];
  }
}
