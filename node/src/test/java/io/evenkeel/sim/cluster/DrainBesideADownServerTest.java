package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A drain cannot be cancelled, so it starts only if running machines can take the groups. */
class DrainBesideADownServerTest {
  private static final String DRAIN = "/_evenkeel/drain/server-1";

  @Test
  void ofFourMachinesItIsRefusedUntilTheOtherIsBack() {
    withTheLastDownOf(
        4,
        run -> {
          var refusal = run.send("POST", DRAIN, "");
          assertThat(refusal.status()).isEqualTo(400);
          assertThat(refusal.toString()).contains("server-3");

          run.cluster.servers.getLast().startIfDown();
          run.pass(30);
          run.ok("POST", DRAIN, "");
        });
  }

  @Test
  void theServerThatIsDownMayBeDrained() {
    withTheLastDownOf(4, run -> run.ok("POST", "/_evenkeel/drain/server-3", ""));
  }

  @Test
  void ofFiveMachinesOneMayBeDrainedButNoSecond() {
    withTheLastDownOf(
        5,
        run -> {
          run.ok("POST", DRAIN, "");
          run.ok("POST", DRAIN, "");

          assertThat(run.send("POST", "/_evenkeel/drain/server-2", "").status()).isEqualTo(400);
        });
  }

  /** Each has passed its router's check. */
  @Test
  void norTwoThatReachTheCoordinatorsTogether() {
    withTheLastDownOf(
        5,
        run -> {
          var outcomes = new ArrayList<Outcome>();
          for (String name : List.of("server-1", "server-2")) {
            int id = run.cluster.map().serverNamed(name).id();
            run.operator.order(new Command.Drain(id), outcomes::add);
          }
          run.pass(5);

          assertThat(outcomes).hasSize(2).filteredOn(Outcome.Rejected.class::isInstance).hasSize(1);
        });
  }

  private static void withTheLastDownOf(int servers, Consumer<BackupScript> events) {
    new BackupScript(
            _ -> new SimCluster.Shape(1, servers, 1, 8, 3, 1),
            run -> {
              run.cluster.servers.getLast().kill();
              run.pass(15);
              events.accept(run);
            })
        .run();
  }
}
