package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Lists;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** A moment is restored with the definitions that it had, or is refused. */
class LateDatesTest {
  @Test
  void aChangeKeepsItsTimeThoughOnlyAServerThatWasPausedIsLeftToShipIt() {
    play(
        1,
        (_, late) -> {
          late.getFirst().node.pause();
          return late.getFirst().node::resume;
        });
  }

  @Test
  void andThoughOnlyOneThatWasCutOffIs() {
    play(1, LateDatesTest::cutOff);
  }

  @Test
  void andThoughOnlyTwoThatWereCutOffTogetherAre() {
    play(2, LateDatesTest::cutOff);
  }

  private static Runnable cutOff(BackupScript run, List<ServerProcess> late) {
    List<Address> island = Lists.map(late, server -> server.address);
    for (Address other : run.cluster.addresses()) {
      for (Address own : island.contains(other) ? List.<Address>of() : island) {
        run.world.cut(own, other);
        run.world.cut(other, own);
      }
    }
    return run.world::heal;
  }

  /** The fault keeps that many servers from hearing of a change, and returns what ends it. */
  private static void play(
      int count, BiFunction<BackupScript, List<ServerProcess>, Runnable> fault) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, count + 2, 1, 3, 3, 1),
            run -> {
              run.begin("1s");
              List<ServerProcess> late = run.cluster.servers.subList(0, count);
              List<ServerProcess> others = run.cluster.servers.subList(count, count + 2);
              var moment = new AtomicLong();
              run.unmounted(
                  () -> {
                    run.add(2);
                    Runnable end = fault.apply(run, late);
                    run.ok(
                        "PUT", "/jobs/_mapping", "{'properties': {'city': {'type': 'keyword'}}}");
                    run.pass(1);
                    moment.set(run.cluster.whole.time.millis());
                    run.pass(1);
                    end.run();
                    run.pass(15);
                    run.restartRouters(_ -> others.forEach(ServerProcess::kill));
                  });
              run.pass(30);
              others.forEach(ServerProcess::start);
              run.cluster.awaitRest(SeededRun.RECOVERY_LIMIT);
              run.add(3);
              run.pass(5);

              Answer reply = run.restore(moment.get());

              assertThat(reply.status()).as("%s", reply).isEqualTo(200);
              assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt()).isEqualTo(2);
              assertThat(run.get("/copy/_mapping")).as("the restored mapping").contains("city");
            })
        .run();
  }
}
