package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.SnapshotRun.REPOSITORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More definitions change than the servers remember. */
class ForgottenDefinitionsTest {
  private static final String UNLOGGED = "{'type': 'fs', 'settings': {'location': 'r'}}";
  private static final String TEMPLATE = "{'index_patterns': ['feed-*']}";

  private long unshipped;
  private long remembered;

  @Test
  void theMomentsOfAForgottenSuccessorAreRefused() {
    play(
        run -> {
          run.begin("1s");
          run.ok("DELETE", "/jobs", "");
          run.pass(5);
          run.unmounted(
              () -> {
                unshipped = run.add(3);
                run.ok("DELETE", "/jobs", "");
                overflow(run);
              });
          run.pass(10);

          assertThat(restore(run, "jobs", unshipped, false).status())
              .as("a successor's moment")
              .isEqualTo(400);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyMomentsThatWereForgottenUnshippedAreRefused(boolean repositoryIsOut) {
    play(
        run -> {
          run.ok("PUT", "/quiet", "");
          label(run, "first");
          run.ok("PUT", "/_index_template/gone", TEMPLATE);
          run.begin("1s");
          long shipped = moment(run);
          Runnable changes =
              () -> {
                label(run, "second");
                unshipped = moment(run);
                label(run, "first");
                run.ok("DELETE", "/_index_template/gone", "");
                overflow(run);
                remembered = moment(run);
                label(run, "last");
              };
          if (repositoryIsOut) {
            run.unmounted(changes);
          } else {
            run.ok("PUT", REPOSITORY, UNLOGGED);
            changes.run();
            run.register("1s");
          }
          run.pass(10);

          assertRefused(restore(run, "jobs", unshipped, false), "definition of [jobs]");
          assertRefused(restore(run, "quiet", unshipped, true), "global state");
          assertThat(restored(run, "quiet", unshipped, false)).contains("mappings");
          assertThat(restored(run, "jobs", remembered, true)).contains("first");
          assertThat(restored(run, "jobs", "latest", true)).contains("last");
          assertThat(run.send("GET", "/_index_template/gone", "").status()).isEqualTo(404);
          assertThat(restored(run, "jobs", shipped, true)).contains("first");
          assertThat(run.send("GET", "/_index_template/gone", "").status()).isEqualTo(200);
        });
  }

  @Test
  @KnownBug(value = "moments-among-scanned-writes", failsAt = "the forgotten moment")
  void noneIsForgottenWhileTheDisksHaveRoom() {
    play(
        run -> {
          run.begin("1s");
          run.unmounted(
              () -> {
                label(run, "first");
                unshipped = moment(run);
                label(run, "second");
                overflow(run);
              });
          run.pass(10);
          Answer answer = restore(run, "jobs", unshipped, false);
          assertThat(answer.status()).as("%s", answer).isIn(200, 400);
          assertThat(answer.status()).as("the forgotten moment: %s", answer).isEqualTo(200);
        });
  }

  @Test
  void aLogThatKeepsUpLosesNoMoment() {
    play(
        run -> {
          label(run, "first");
          run.begin("10s");
          long early = moment(run);
          overflow(run);
          run.restartRouters(_ -> {});
          long late = run.add(2);
          label(run, "last");
          // Enough to push the oldest text out of a full timeline.
          enlarge(run, 0);
          run.pass(15);

          assertThat(restored(run, "jobs", early, true)).contains("first");
          assertThat(restored(run, "jobs", late, true)).contains("first");
        });
  }

  @Test
  void aDeletedIndexKeepsItsLastDefinitionUntilThatIsShipped() {
    play(
        run -> {
          run.begin("1s");
          run.unmounted(
              () -> {
                label(run, "last");
                run.ok("DELETE", "/jobs", "");
                overflow(run);
                run.cluster.routers.forEach(RouterProcess::kill);
              });
          run.restartRouters(_ -> {});

          assertThat(restored(run, "jobs", "latest", false)).contains("last");
        });
  }

  @Test
  void anIndexThatWasRestoredInPlaceIsTreatedAlike() {
    play(
        run -> {
          run.begin("1s");
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", REPOSITORY + "/s/_restore?wait_for_completion", "");
          long shipped = moment(run);
          run.unmounted(
              () -> {
                unshipped = moment(run);
                label(run, "last");
                overflow(run);
              });
          run.pass(10);

          assertRefused(restore(run, "jobs", unshipped, false), "definition of [jobs]");
          assertThat(restored(run, "jobs", shipped, false)).doesNotContain("last");
          assertThat(restored(run, "jobs", "latest", false)).contains("last");
        });
  }

  @Test
  void aChangeThatOnlyALateServerHasDatedLeavesItsMomentsUnknown() {
    new BackupScript(
            _ -> new SimCluster.Shape(1, 4, 1, 8, 3, 2),
            run -> {
              SimCluster cluster = run.cluster;
              run.ok("PUT", "/quiet", "");
              label(run, "first");
              run.begin("1s");
              long shipped = moment(run);
              Runnable mount = run.unmount();
              ServerProcess late = cluster.servers.getLast();
              List<ServerProcess> others = List.copyOf(cluster.servers.subList(0, 3));
              late.kill();
              run.pass(10);
              label(run, "second");
              run.ok("PUT", "/_index_template/new", TEMPLATE);
              unshipped = moment(run);
              cluster.routers.forEach(RouterProcess::kill);
              late.start();
              IntStream.range(0, 2).forEach(_ -> cluster.addMachine());
              run.pass(30);
              others.forEach(each -> run.operator.drain(each, each.entryIn(cluster.map()).id()));
              cluster.await(
                  () ->
                      cluster.map().servers().stream()
                              .filter(each -> each.state() == ServerInfo.State.GONE)
                              .count()
                          == 3,
                  SeededRun.RECOVERY_LIMIT,
                  () -> "a server is not gone");
              others.forEach(ServerProcess::kill);
              mount.run();
              run.restartRouters(_ -> {});

              assertRefused(restore(run, "jobs", unshipped, false), "definition of [jobs]");
              assertRefused(restore(run, "quiet", unshipped, true), "global state");
              assertThat(restored(run, "quiet", unshipped, false)).contains("mappings");
              assertThat(restored(run, "jobs", shipped, true)).contains("first");
              assertThat(restored(run, "jobs", moment(run), true)).contains("second");
            })
        .run();
  }

  private static void label(BackupScript run, String label) {
    run.ok("PUT", "/jobs/_mapping", "{'_meta': {'label': '%s'}}".formatted(label));
  }

  private static long moment(BackupScript run) {
    run.pass(2);
    long moment = run.cluster.whole.time.millis();
    run.pass(3);
    return moment;
  }

  private static void overflow(BackupScript run) {
    for (int version = 1; version <= 24; version++) {
      enlarge(run, version);
      run.pass(1);
    }
  }

  private static void enlarge(BackupScript run, int version) {
    run.ok(
        "PUT",
        "/_index_template/large",
        "{'index_patterns': ['large-*'], 'version': %d, '_meta': {'text': '%s'}}"
            .formatted(version, "x".repeat(200_000)));
  }

  private static void assertRefused(Answer answer, String what) {
    assertThat(answer.status()).as("%s", answer).isEqualTo(400);
    assertThat(answer.toString()).contains(what, "too many changes");
  }

  /** Returns the copy's mapping. */
  private static String restored(BackupScript run, String index, Object until, boolean global) {
    Answer answer = restore(run, index, until, global);
    assertThat(answer.status()).as("%s", answer).isEqualTo(200);
    String mapping = run.get("/copy/_mapping");
    run.ok("DELETE", "/copy", "");
    return mapping;
  }

  private static Answer restore(BackupScript run, String index, Object until, boolean global) {
    return run.send(
        "POST",
        REPOSITORY + "/s/_restore?wait_for_completion",
        "{'indices': '%s', 'rename_pattern': '.+', 'rename_replacement': 'copy', 'until': '%s', 'include_global_state': %b}"
            .formatted(index, until, global));
  }
}
