package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.SnapshotRun.REPOSITORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.snapshot.work.Work;
import io.evenkeel.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which index a moment gives, when several have had one name. */
class RestoreInPlaceTest {
  @Test
  void aDeletedIndexIsNotTakenForTheNextOfItsName() {
    play(
        run -> {
          run.begin("1s");
          run.ok("DELETE", "/jobs", "");
          long moment = run.add(2);
          run.pass(3);
          assertThat(run.ok("GET", "/_snapshot/r/_log", "").at("/indices/jobs").toString())
              .contains("Take a snapshot")
              .doesNotContain("shipped_until");
          assertThat(run.restore(moment).toString()).contains("another index had its name");
        });
  }

  @Test
  void anIndexThatIsRestoredInPlaceIsLogged() {
    play(run -> assertThat(run.restoredUntil(run.writeAfterRestoreInPlace())).isEqualTo(2));
  }

  @Test
  void soIsOneWhoseLogGetsAnotherIntervalMeanwhile() {
    play(
        run -> {
          run.begin("1s");
          dropAll(run, Work.Ship.class);
          run.ok("DELETE", "/jobs", "");
          var reply =
              run.sendUntil(
                  SnapshotRun.call("POST", "/_snapshot/r/s/_restore", "{'until': 'latest'}"),
                  () -> true);
          run.pass(1);
          run.register("2s");
          dropAll(run, Work.Upload.class);
          assertThat(reply.get().status()).isEqualTo(200);
          run.pass(8);
          boolean open = run.send("GET", "/jobs/_count", "").status() == 200;
          assertThat(open).as("open before its log has begun").isFalse();
          run.world.filter((_, _, _) -> false);
          run.pass(15);
          assertThat(run.restoredUntil(run.add(2))).isEqualTo(2);
        });
  }

  private static void dropAll(BackupScript run, Class<? extends Work> kind) {
    run.world.filter(
        (_, _, message) ->
            message instanceof Wrapper call
                && call.content().toString().contains("work=" + kind.getSimpleName()));
  }

  @Test
  void aSnapshotFollowsItsNameThroughSeveralRestoresInPlace() {
    play(
        run -> {
          long second = run.writeAfterRestoreInPlace();
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", "/_snapshot/r/s/_restore?wait_for_completion", "{'until': 'latest'}");
          run.add(3);
          run.restartRouters(_ -> {});
          run.ok("POST", "/_snapshot/r/_cleanup", "");
          assertThat(run.get("/_snapshot/r/_log"))
              .contains("shipped_until")
              .doesNotContain("reason");
          assertThat(run.ok("GET", "/_snapshot/r/_all", "").path("snapshots")).hasSize(1);
          assertThat(run.restoredUntil("latest")).isEqualTo(3);
          run.ok("DELETE", "/copy", "");
          assertThat(run.restoredUntil(second)).isEqualTo(2);
          run.ok("DELETE", "/_snapshot/r/s", "");
          assertThat(run.blobs().list("layers/")).isEmpty();
          assertThat(run.blobs().list("snapshots/")).isEmpty();
        });
  }

  @Test
  void latestPassesOverARestoreThatWasDeletedWithNoWrite() {
    play(
        run -> {
          run.begin("1s");
          run.add(2);
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", "/_snapshot/r/s/_restore?wait_for_completion", "");
          run.pass(3);
          long moment = run.cluster.whole.time.millis();
          run.pass(1);
          run.ok("DELETE", "/jobs", "");
          assertThat(run.restoredUntil("latest")).isEqualTo(2);
          run.ok("DELETE", "/copy", "");
          assertThat(run.restoredUntil(moment)).isOne();
        });
  }

  @Test
  void aTakeoverOfTheLogIsNoWriteToARestoredIndex() {
    play(
        run -> {
          run.begin("1s");
          run.add(2);
          run.ok("PUT", "/clicks", "");
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", REPOSITORY + "/s/_restore?wait_for_completion", "");
          run.pass(3);
          run.unmounted(
              () -> {
                run.pass(3);
                for (int id = 0; id < 40; id++) {
                  assertThat(run.send("PUT", "/clicks/_doc/" + id, "{}").status()).isEqualTo(201);
                }
                run.restartRouters(_ -> {});
              });
          run.pass(10);
          run.ok("DELETE", "/jobs", "");
          assertThat(run.restoredUntil("latest")).isEqualTo(2);
        });
  }

  @Test
  void latestHasWhatTheMomentThatItNamesHas() {
    play(
        run -> {
          run.ok("PUT", "/firms", "");
          run.begin("1s");
          run.ok("DELETE", "/jobs/_doc/1", "");
          run.ok("DELETE", "/jobs", "");
          String restore = "/_snapshot/r/s/_restore?wait_for_completion";
          run.ok("POST", restore, "{'indices': 'jobs'}");
          run.pass(5);
          String copy = "{'rename_pattern': '^', 'rename_replacement': '%s-', 'until': '%s'}";
          String named =
              run.ok("POST", restore, copy.formatted("latest", "latest"))
                  .at("/snapshot/until")
                  .asText();
          run.ok("POST", restore, copy.formatted("named", named));
          assertThat(run.ok("GET", "/latest-jobs/_count", "").path("count").asInt())
              .as("listings at the named moment")
              .isEqualTo(run.ok("GET", "/named-jobs/_count", "").path("count").asInt());
        });
  }

  @Test
  void aMomentDuringARestoreInPlaceCanBeRestored() {
    play(
        run -> {
          assertThat(run.send("PUT", "/firms/_doc/1", "{}").status()).isEqualTo(201);
          run.begin("1s");
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", REPOSITORY + "/s/_restore", "{'indices': 'jobs'}");
          run.pass(15);
          long moment = run.ok("GET", "/jobs/_settings", "").findPath("creation_date").asLong() + 1;

          Answer answer =
              run.send(
                  "POST",
                  REPOSITORY + "/s/_restore?wait_for_completion",
                  "{'rename_pattern': '(.+)', 'rename_replacement': 'copy-$1', 'until': %d}"
                      .formatted(moment));

          assertThat(answer.status()).as("%s", answer).isEqualTo(200);
          assertThat(run.ok("GET", "/copy-firms/_count", "").path("count").asInt()).isOne();
        });
  }

  @Test
  void latestWaitsForTheFirstRoundOfARepair() {
    play(
        run -> {
          run.begin("1m");
          run.ok("DELETE", "/jobs/_doc/1", "");
          run.ok("DELETE", "/jobs", "");
          run.pass(2);
          run.ok("POST", REPOSITORY + "/s/_restore?wait_for_completion", "");
          assertThat(run.restoredUntil("latest")).isOne();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepositoryThatMissedARestoreLogsItsIndexOnceItCan(boolean deletedMeanwhile) {
    play(
        run -> {
          run.begin("1s");
          run.ok("PUT", "/_snapshot/other", "{'type': 'fs', 'settings': {'location': 'other'}}");
          run.ok("PUT", "/_snapshot/other/s?wait_for_completion", "");
          Runnable mount = run.unmount();
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", "/_snapshot/other/s/_restore?wait_for_completion", "");
          long unlogged = run.add(2);
          run.add(3);
          if (deletedMeanwhile) {
            run.ok("DELETE", "/jobs", "");
          }
          run.restartRouters(_ -> {});
          mount.run();
          assertThat(run.restoredUntil("latest")).isEqualTo(3);
          run.ok("DELETE", "/copy", "");
          assertThat(run.restore(unlogged).toString()).contains("had no log");
          run.pass(3);
          assertThat(run.jobs()).isOne();
          assertThat(run.cluster.map().registry().toString()).doesNotContain("held/");
        });
  }

  @Test
  @KnownBug(value = "moments-among-scanned-writes", failsAt = "the moment of the outage")
  void itThenHasTheMomentsSinceThatRestoreToo() {
    play(
        run -> {
          run.begin("1s");
          run.ok("PUT", "/_snapshot/other", "{'type': 'fs', 'settings': {'location': 'other'}}");
          run.ok("PUT", "/_snapshot/other/s?wait_for_completion", "");
          Runnable mount = run.unmount();
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", "/_snapshot/other/s/_restore?wait_for_completion", "");
          long moment = run.add(2);
          run.add(3);
          mount.run();
          run.pass(15);
          var answer = run.restore(moment);
          assertThat(answer.status()).as("%s", answer).isIn(200, 400);
          assertThat(answer.status()).as("the moment of the outage: %s", answer).isEqualTo(200);
        });
  }
}
