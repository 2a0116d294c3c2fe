package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.work.Shipper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShippedLogTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void aNewIntervalLosesNoMoment() {
    play(
        run -> {
          run.begin("1m");
          long moment = run.add(2);
          for (int millis = 0; millis < 200; millis++) {
            run.world.after(
                Duration.ofMillis(millis),
                () ->
                    run.client.send(
                        SnapshotRun.call("PUT", "/jobs/_doc/2", "{}"), _ -> {}, () -> {}));
          }
          run.register("2s");
          run.add(3);
          assertThat(run.restoredUntil(moment)).isEqualTo(2);
        });
  }

  @Test
  void latestHasWhatAScanHasJustShipped() {
    play(
        run -> {
          run.ok("PUT", "/_snapshot/r", "{'type': 'fs', 'settings': {'location': 'r'}}");
          run.snapshot();
          run.add(2);
          run.register("1m");
          run.pass(5);
          assertThat(run.restoredUntil("latest")).isEqualTo(2);
        });
  }

  @Test
  void roundsFollowOneThatAFastClockNamed() {
    play(
        run -> {
          run.begin("1s");
          run.restartRouters(
              log -> {
                String last = log.rounds().getLast();
                log.append(Branch.UNLABELLED, Log.millisOf(last) + HOUR_MILLIS, log.read(last));
              });
          run.add(2);
          run.pass(3);
          assertThat(run.restoredUntil("latest")).isEqualTo(2);
        });
  }

  @Test
  void anotherClustersRoundsDoNotHideADeletedIndex() {
    play(
        run -> {
          run.begin("1m");
          run.add(2);
          run.ok("DELETE", "/jobs", "");
          run.restartRouters(
              log -> {
                for (int hours = 1; hours <= 2; hours++) {
                  log.append(
                      Branch.UNLABELLED,
                      run.cluster.whole.time.millis() + hours * HOUR_MILLIS,
                      new Log.Round(List.of()));
                }
              });
          assertThat(run.restoredUntil("latest")).isEqualTo(2);
        });
  }

  @Test
  void aDamagedRoundBeforeASnapshotFailsNoMomentAfterIt() {
    play(
        run -> {
          run.register("1s");
          run.ok("PUT", "/_snapshot/r/earlier?wait_for_completion", "");
          run.pass(3);
          String round = new Log(run.blobs()).rounds().getFirst();
          run.snapshot();
          long moment = run.add(2);
          run.blobs().write(round, new byte[20]);
          assertThat(run.restoredUntil(moment)).isEqualTo(2);
        });
  }

  @Test
  void aServerThatHearsLateOfAShippedChangeDoesNotUndoIt() {
    play(
        run -> {
          run.begin("1s");
          ServerProcess late = run.cluster.servers.getFirst();
          late.node.pause();
          run.pass(20);
          run.ok("PUT", "/jobs/_mapping", "{'properties': {'city': {'type': 'keyword'}}}");
          run.pass(15);
          long moment = run.add(2);
          run.restartRouters(
              _ -> {
                run.cluster.servers.stream().skip(1).forEach(ServerProcess::kill);
                late.node.resume();
                run.cluster.servers.forEach(ServerProcess::startIfDown);
                run.pass(15);
              });
          assertThat(run.restoredUntil(moment)).isEqualTo(2);
          assertThat(run.get("/copy/_mapping")).as("restored mapping").contains("city");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unshippedChangesKeepTheirTimesThoughEveryNodeRestarts(boolean oneHearsLate) {
    play(
        run -> {
          run.begin("1s");
          List<ServerProcess> late = run.cluster.servers.subList(0, oneHearsLate ? 1 : 0);
          late.forEach(server -> server.node.pause());
          run.pass(20);
          var moments = new ArrayList<Long>();
          run.unmounted(
              () -> {
                moments.add(run.add(2));
                run.ok("PUT", "/jobs/_alias/board", "");
                moments.add(run.add(3));
                run.ok("DELETE", "/jobs/_alias/board", "");
                moments.add(run.add(4));
                run.restartRouters(
                    _ -> {
                      run.cluster.servers.stream().skip(late.size()).forEach(ServerProcess::kill);
                      late.forEach(server -> server.node.resume());
                      run.cluster.servers.forEach(ServerProcess::startIfDown);
                    });
              });
          for (int step = 0; step < moments.size(); step++) {
            assertThat(run.restoredUntil(moments.get(step))).isEqualTo(2 + step);
            assertThat(run.get("/copy/_alias").contains("board"))
                .as("the alias at step %d", step)
                .isEqualTo(step == 1);
            run.ok("DELETE", "/copy", "");
          }
        });
  }

  @Test
  void aMomentBeforeATakeoverHasItsOwnAliases() {
    play(
        run -> {
          run.begin("1s");
          long moment = run.add(2);
          run.cluster.routers.forEach(RouterProcess::kill);
          run.pass(10);
          run.cluster.routers.forEach(RouterProcess::startIfDown);
          run.pass(2);
          run.ok("PUT", "/jobs/_alias/late", "");
          run.pass(15);
          run.ok("DELETE", "/jobs", "");
          assertThat(run.restoredUntil(moment + 2_000)).isEqualTo(2);
          assertThat(run.ok("GET", "/copy/_alias", "").toString())
              .as("restored aliases")
              .doesNotContain("late");
        });
  }

  @Test
  void eachMomentOfAnOutageHasItsOwnDefinitionThoughTheRoutersDie() {
    play(
        run -> {
          run.begin("10s");
          var moments = new ArrayList<Long>();
          run.unmounted(
              () -> {
                for (int id = 2; id < 5; id++) {
                  run.ok(
                      "PUT",
                      "/jobs/_mapping",
                      "{'properties': {'f%d': {'type': 'long'}}}".formatted(id));
                  moments.add(run.add(id));
                }
                run.ok("DELETE", "/jobs", "");
                run.restartRouters(_ -> {});
              });
          for (int step = 0; step < moments.size(); step++) {
            assertThat(run.restoredUntil(moments.get(step))).isEqualTo(2 + step);
            assertThat(run.ok("GET", "/copy", "").at("/copy/mappings/properties"))
                .hasSize(1 + step);
            run.ok("DELETE", "/copy", "");
          }
        });
  }

  @Test
  void anAliasThatIsSwitchedIsOnOneIndexAtEveryMoment() {
    play(
        run -> {
          run.ok("PUT", "/old", "{'aliases': {'board': {}}}");
          run.begin("10s");
          long before = run.add(2);
          run.ok(
              "POST",
              "/_aliases",
              "{'actions': [{'add': {'index': 'jobs', 'alias': 'board'}}, {'remove_index': {'index': 'old'}}]}");
          long after = run.add(3);
          run.ok("DELETE", "/jobs", "");
          for (long moment : List.of(before, after)) {
            run.ok(
                "POST",
                "/_snapshot/r/s/_restore?wait_for_completion",
                "{'until': %d}".formatted(moment));
            assertThat(run.ok("GET", "/_alias/board", "").fieldNames())
                .toIterable()
                .containsExactly(moment == before ? "old" : "jobs");
            run.ok("DELETE", "/jobs,old", "");
          }
        });
  }

  @Test
  void theServersLearnHowFarTheLogHasGot() {
    play(
        run -> {
          long before = run.cluster.whole.time.millis();
          run.begin("1s");
          assertThat(Shipper.shippedMillis(run.cluster.map()))
              .isBetween(before, run.cluster.whole.time.millis());
        });
  }

  @Test
  void templatesLeaveRoomForBackups() {
    play(
        run -> {
          run.begin("1s");
          for (int size = 60_000, number = 0; size > 0; number++) {
            String url = "/_component_template/t" + number;
            String body = "{'template': {}, '_meta': {'note': '%s'}}".formatted("x".repeat(size));
            size /= run.send("PUT", url, body).status() == 200 ? 1 : 2;
          }
          run.ok("PUT", "/_snapshot/r/next?wait_for_completion", "");
          assertThat(run.restoredUntil("latest")).isEqualTo(1);
        });
  }
}
