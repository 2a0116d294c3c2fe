package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Hold;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.work.SeenDefinitions;
import io.evenkeel.snapshot.work.Shipper;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log goes on whole, whichever of two things comes first. */
class LogRacesTest {
  @Test
  void aTakeoverWhoseReplyIsLostLeavesTheLogListed() {
    play(
        run -> {
          run.begin("1s");
          String job = run.cluster.map().registry().get(Hold.LOG_JOBS + "r/");
          run.world.invariant(
              () ->
                  Violation.unless(
                      Shipper.isNeededBy(run.cluster.map()), () -> "the log was dropped"));
          List<Address> routers =
              run.cluster.routers.stream().map(router -> router.address).toList();
          run.world.filter(
              (from, to, message) ->
                  run.cluster.config.coordinators().contains(from)
                      && routers.contains(to)
                      && !isMap(message)
                      && !run.cluster.map().registry().containsValue(job));
          run.restartRouters(_ -> {});
          run.pass(45);
          run.world.filter((_, _, _) -> false);
          run.pass(15);
          assertThat(run.restoredUntil(run.add(2))).isEqualTo(2);
        });
  }

  @Test
  void aSnapshotThatAnotherOvertookHasItsMoments() {
    play(
        run -> {
          run.register("1m");
          run.pass(1);
          run.snapshot();
          // Its last file is slow to arrive.
          String file =
              new Archive(run.blobs()).ids().getFirst().startFile().replace(".start", ".end");
          byte[] end = run.blobs().read(file);
          run.blobs().delete(file);
          run.add(2);
          run.ok("PUT", "/_snapshot/r/quick?wait_for_completion", "");
          run.pass(62);
          run.blobs().write(file, end);
          assertThat(run.restoredUntil(run.add(3))).isEqualTo(3);
        });
  }

  @Test
  void aLeaderThatHearsLateOfADeletionStillEndsItsLog() {
    play(
        run -> {
          run.ok("PUT", "/old", "");
          run.begin("1s");
          // The routers hear of it at once, and the servers a little later.
          List<Address> late = run.cluster.servers.stream().map(server -> server.address).toList();
          run.world.filter((_, to, message) -> late.contains(to) && isMap(message));
          // A round would wait for their accounts, for longer than their leases last.
          for (ServerProcess server : run.cluster.servers) {
            server
                .node
                .calls()
                .serve(
                    SeenDefinitions.AskRevisions.class,
                    server.node,
                    _ -> completedFuture(new SeenDefinitions.Revisions(List.of())));
          }
          run.operator.order(
              new Command.DeleteIndex(run.cluster.map().indexes().getLast().id()), _ -> {});
          run.world.runFor(Duration.ofMillis(200));
          run.cluster.routers.forEach(
              router ->
                  run.cluster
                      .config
                      .coordinators()
                      .forEach(
                          coordinator ->
                              router.maps.heard(coordinator, run.cluster.map().version())));
          run.pass(2);
          run.world.filter((_, _, _) -> false);
          run.pass(10);
          run.ok(
              "POST",
              "/_snapshot/r/s/_restore?wait_for_completion",
              "{'rename_pattern': '^', 'rename_replacement': 'x', 'until': %d}"
                  .formatted(run.add(2)));
          assertThat(run.ok("GET", "/xjobs/_count", "").path("count").asInt()).isEqualTo(2);
        });
  }

  private static boolean isMap(Message message) {
    return message.getClass().getName().contains("MapMessage");
  }
}
