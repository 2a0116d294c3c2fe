package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.OldDisks.copyDisks;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A cluster whose every disk was put back, so that only its shipped log can tell. */
class DisksBehindTheLogTest {
  private static final String HEALTH = "/_cluster/health";

  @Test
  void itIsRedAndTakesNoWriteUntilAnOperatorAcceptsThat() {
    play(
        run -> {
          loseAWrite(run).run();
          run.restartRouters(_ -> {});
          assertWaits(run);
          run.restoreGivenUp("latest");
          assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt()).isEqualTo(2);
          assertWaits(run);

          run.ok("POST", "/_evenkeel/accept_rollback", "");
          run.restartRouters(_ -> {});
          assertGoesOn(run);
        });
  }

  @Test
  void anOutageOfTheRepositoryDelaysOnlyTheWait() {
    play(
        run -> {
          Runnable putBack = loseAWrite(run);
          run.unmounted(
              () -> {
                putBack.run();
                assertThat(run.send("PUT", "/jobs/_doc/3", "{}").status()).isEqualTo(201);
              });
          run.pass(15);
          assertWaits(run);
        });
  }

  @Test
  void oldDisksThatHaveEveryShippedWriteGoOn() {
    play(
        run -> {
          run.begin("1s");
          copyDisks(run).run();
          run.pass(15);
          assertGoesOn(run);
        });
  }

  /** Returns what puts the disks back, and lets the log notice. */
  private static Runnable loseAWrite(BackupScript run) {
    run.begin("1s");
    Runnable putBack = copyDisks(run);
    run.add(2);
    run.pass(3);
    return () -> {
      putBack.run();
      run.pass(15);
    };
  }

  private static void assertWaits(BackupScript run) {
    assertThat(run.get(HEALTH)).contains("\"red\"", "accept-rollback");
    assertThat(run.send("PUT", "/jobs/_doc/4", "{}").status()).isEqualTo(503);
    assertThat(run.send("POST", "/jobs/_delete_by_query?q=*", "").status()).isEqualTo(503);
  }

  private static void assertGoesOn(BackupScript run) {
    assertThat(run.get(HEALTH)).contains("\"green\"");
    assertThat(run.send("PUT", "/jobs/_doc/4", "{}").status()).isEqualTo(201);
  }
}
