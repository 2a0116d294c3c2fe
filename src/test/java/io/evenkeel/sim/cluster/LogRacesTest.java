package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Hold;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.work.Shipper;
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
          Address late = run.cluster.servers.getFirst().address;
          run.world.filter((_, to, message) -> to.equals(late) && isMap(message));
          run.operator.order(
              new Command.DeleteIndex(run.cluster.map().indexes().getLast().id()), _ -> {});
          run.pass(10);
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
