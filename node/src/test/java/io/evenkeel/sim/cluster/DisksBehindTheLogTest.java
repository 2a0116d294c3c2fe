package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.OldDisks.copyDisks;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Rollbacks;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Log;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void aSecondReturnBeforeTheNewBranchHasARoundWaitsToo() {
    play(
        run -> {
          run.begin("1s");
          Runnable sunday = copyDisks(run);
          run.add(2);
          Runnable monday = copyDisks(run);
          run.add(3);
          run.pass(3);
          sunday.run();
          awaitSecondBranch(run);
          assertThat(new Log(run.blobs()).rounds())
              .allMatch(round -> Branches.in(run.blobs()).numberOf(round) == 0);
          monday.run();
          run.pass(15);
          assertWaits(run);
        });
  }

  @Test
  void theNewestDisksGoOnAfterOldOnesThatTookNoWrite() {
    play(
        run -> {
          Runnable putBack = loseAWrite(run);
          Runnable newest = copyDisks(run);
          putBack.run();
          assertWaits(run);
          newest.run();
          run.pass(15);
          assertThat(run.get(HEALTH)).as("health on the newest disks").contains("\"green\"");
          assertGoesOn(run);
        });
  }

  /** The write is in the hidden snapshot, or else in a round. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butTheyWaitIfTheOldOnesTookAWrite(boolean accepted) {
    play(
        run -> {
          Runnable putBack = loseAWrite(run);
          Runnable newest = copyDisks(run);
          if (accepted) {
            putBack.run();
            run.ok("POST", "/_evenkeel/accept_rollback", "");
            run.add(3);
          } else {
            run.unmounted(
                () -> {
                  putBack.run();
                  run.add(3);
                });
          }
          run.pass(15);
          newest.run();
          run.pass(15);
          assertWaits(run);
        });
  }

  @Test
  void andSoDoDisksBetweenTheTwo() {
    play(
        run -> {
          Runnable putBack = loseAWrite(run);
          Runnable between = copyDisks(run);
          run.add(3);
          run.pass(3);
          putBack.run();
          between.run();
          run.pass(15);
          assertWaits(run);
        });
  }

  @Test
  void aFullRegistryStopsNeitherTheWaitNorItsEnd() {
    play(
        run -> {
          run.begin("1s");
          fillRegistry(run);
          Runnable putBack = copyDisks(run);
          run.add(2);
          run.pass(3);
          putBack.run();
          run.pass(15);
          assertWaits(run);

          run.ok("POST", "/_evenkeel/accept_rollback", "");
          run.pass(1);
          assertGoesOn(run);
          assertThat(Rollbacks.acceptedMillis(run.cluster.map())).isPositive();
        });
  }

  private static void awaitSecondBranch(BackupScript run) {
    for (int millis = 0; Branches.in(run.blobs()).all().getLast().number() == 0; millis++) {
      assertThat(millis).as("the wait for a new branch").isLessThan(30_000);
      run.world.runFor(Duration.ofMillis(1));
    }
  }

  private static void fillRegistry(BackupScript run) {
    for (int size = 128 << 10; size > 0; size /= 2) {
      run.operator.order(new Command.SetEntry("filler/" + size, null, "x".repeat(size)), _ -> {});
      run.pass(1);
    }
    assertThat(run.send("PUT", "/_index_template/t", "{'index_patterns': ['t']}").toString())
        .contains("registry is full");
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
