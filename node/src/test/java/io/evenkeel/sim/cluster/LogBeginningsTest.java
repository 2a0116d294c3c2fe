package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.work.Shipper;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log reaches back to every snapshot, however that falls among the rounds. */
class LogBeginningsTest {
  @Test
  void aSnapshotThatBeginsWhileEveryServerIsDownWaitsAndHasALog() {
    play(
        run -> {
          run.register("1s");
          run.ok("PUT", "/_snapshot/r/older?wait_for_completion", "");
          run.cluster.servers.forEach(ServerProcess::kill);
          run.pass(10);
          run.ok("PUT", "/_snapshot/r/s", "");
          run.cluster.servers.forEach(ServerProcess::start);
          run.pass(20);
          assertThat(run.restoredUntil(run.add(2))).isEqualTo(2);
        });
  }

  @Test
  void theServersAreNotToldToDiscardWritesSinceAFirstSnapshotThatIsStillBeingTaken() {
    play(
        run -> {
          run.register("1s");
          run.pass(200);
          run.world.filter(
              (_, _, message) ->
                  message instanceof Wrapper call
                      && call.content().toString().contains("work=Upload"));
          run.ok("PUT", "/_snapshot/r/s", "");
          long begun = run.cluster.whole.time.millis();
          run.pass(150);
          assertThat(Shipper.shippedMillis(run.cluster.map())).isLessThanOrEqualTo(begun);

          run.world.filter((_, _, _) -> false);
          run.pass(30);
          assertThat(Shipper.shippedMillis(run.cluster.map())).isGreaterThan(begun);
        });
  }

  @Test
  void aLogGoesOnFromWhereAnOlderCopyOfItsRepositoryEnds() {
    play(
        run -> {
          run.begin("1s");
          var log = new Log(run.blobs());
          List<String> copied = log.rounds();
          run.add(2);
          run.pass(3);
          log.rounds().stream()
              .filter(round -> !copied.contains(round))
              .forEach(run.blobs()::delete);
          assertThat(run.restoredUntil(run.add(3))).isEqualTo(3);
        });
  }

  @Test
  void aQuietIndexLosesNoMomentWhenAnotherRouterTakesOver() {
    play(
        run -> {
          run.begin("1s");
          run.cluster.routers.forEach(RouterProcess::kill);
          run.pass(3);
          run.cluster.routers.forEach(RouterProcess::startIfDown);
          run.pass(1);
          run.send("PUT", "/firms/_doc/1", "{}");
          long moment = run.cluster.whole.time.millis();
          run.pass(1);
          run.ok("PUT", "/firms/_doc/1", "{}");
          assertThat(run.restoredUntil(moment)).isOne();
        });
  }

  @Test
  void aRepositoryThatIsRegisteredBeforeTheGroupsExistGetsItsLog() {
    new SnapshotRun(1) {
      @Override
      void play() {
        cluster.servers.getLast().kill();
        world.runFor(Duration.ofSeconds(5));
        ok(
            "PUT",
            REPOSITORY,
            "{'type': 'fs', 'settings': {'location': 'r', 'log_interval': '1s'}}");
        world.runFor(Duration.ofSeconds(3));
        assertThat(cluster.map().laidOut()).isFalse();
        cluster.servers.getLast().startIfDown();
        cluster.awaitRest(RECOVERY_LIMIT);
        ok("PUT", "/jobs", "");
        ok("PUT", REPOSITORY + "/s?wait_for_completion", "");
        world.runFor(Duration.ofSeconds(3));
        assertThat(ok("GET", REPOSITORY + "/_log", "").toString()).contains("shipped_until");
      }
    }.run();
  }

  @Test
  void latestIsTheSnapshotItselfIfNoRoundHasFollowedIt() {
    play(
        run -> {
          run.begin("10s");
          run.pass(10);
          run.ok("PUT", "/_snapshot/r", "{'type': 'fs', 'settings': {'location': 'r'}}");
          run.ok("PUT", "/firms", "");
          run.ok("PUT", "/_snapshot/r/both?wait_for_completion", "");
          run.ok("DELETE", "/jobs,firms", "");
          assertThat(
                  run.ok(
                          "POST",
                          "/_snapshot/r/both/_restore?wait_for_completion",
                          "{'until': 'latest'}")
                      .at("/snapshot/indices"))
              .hasSize(2);
        });
  }

  @Test
  void aSnapshotThatBeginsDuringALongRoundReachesAllOfItsPieces() {
    play(
        run -> {
          run.begin("1s");
          var log = new Log(run.blobs());
          run.cluster.servers.forEach(ServerProcess::kill);
          run.pass(70);
          List<String> earlier = log.rounds();
          long begun = run.cluster.whole.time.millis();
          run.cluster.servers.forEach(ServerProcess::startIfDown);
          run.cluster.await(
              () -> log.rounds().size() > earlier.size(),
              SeededRun.RECOVERY_LIMIT,
              () -> "no round");
          String first = log.rounds().get(earlier.size());
          log.append(
              Branch.UNLABELLED,
              Log.millisOf(first) + 1,
              new Log.Round(Lists.map(log.read(first).parts(), Log.Part::withoutWrites)));
          assertThat(Log.since(begun, log.rounds())).contains(first);
        });
  }
}
