package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.testing.KnownBug;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A moment is restored with the definitions that it had, or is refused. */
class LateDatesTest {
  @Test
  @KnownBug(value = "paused-server-misdates-a-change", failsAt = "the restored mapping")
  void aChangeKeepsItsTimeThoughOnlyAServerThatWasPausedIsLeftToShipIt() {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 3, 3, 1),
            run -> {
              run.begin("1s");
              ServerProcess paused = run.cluster.servers.getFirst();
              List<ServerProcess> others = run.cluster.servers.subList(1, 3);
              var moment = new AtomicLong();
              run.unmounted(
                  () -> {
                    paused.node.pause();
                    run.ok(
                        "PUT", "/jobs/_mapping", "{'properties': {'city': {'type': 'keyword'}}}");
                    moment.set(run.add(2));
                    run.pass(1);
                    paused.node.resume();
                    run.pass(15);
                    run.restartRouters(_ -> others.forEach(ServerProcess::kill));
                  });
              run.pass(30);
              others.forEach(ServerProcess::start);
              run.cluster.awaitRest(SeededRun.RECOVERY_LIMIT);
              run.add(3);
              run.pass(5);

              Answer reply = run.restore(moment.get());

              assertThat(reply.status()).as("%s", reply).isIn(200, 400, 409);
              if (reply.status() == 200) {
                assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt()).isEqualTo(2);
                assertThat(run.get("/copy/_mapping")).as("the restored mapping").contains("city");
              }
            })
        .run();
  }
}
