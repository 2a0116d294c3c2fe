package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** A repository is out until the servers' disks are full, and they drop what they kept for it. */
class LogOnFullDisksTest {
  @Test
  void aMomentOfTheOutageIsRightOrRefusedAndLatestHasEveryWrite() {
    BackupScript.play(
        run -> {
          var answer = run.restore(momentOfAnOutage(run));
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
          var answer = run.restore(momentOfAnOutage(run));
          assertThat(answer.status()).as("%s", answer).isIn(200, 400);
          assertThat(answer.status()).as("the restore: %s", answer).isEqualTo(200);
          assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt()).isEqualTo(2);
        });
  }

  private static long momentOfAnOutage(BackupScript run) {
    run.begin("1s");
    var moment = new long[1];
    run.unmounted(
        () -> {
          moment[0] = run.add(2);
          run.pass(1);
          run.add(3);
          run.cluster.servers.forEach(server -> server.disk.space = Level.FULL);
          run.pass(16 * 60);
          run.cluster.servers.forEach(server -> server.disk.space = Level.AMPLE);
        });
    run.pass(20);
    return moment[0];
  }
}
