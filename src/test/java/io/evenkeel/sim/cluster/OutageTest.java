package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.coordinator.Tuning;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What must go on without a pause while coordinators are lost. Times are simulated ones. */
class OutageTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  private final Tally tally = new Tally();
  private SimCluster cluster;
  private Ledger ledger;

  @Test
  void losingAZoneWithTheLeadingCoordinatorLeavesNoGroupUnanswered() {
    assertThat(IntStream.range(0, 40).mapToLong(this::unansweredMillisAfterZoneLoss))
        .containsOnly(0L);
  }

  private long unansweredMillisAfterZoneLoss(int seed) {
    start(seed);
    cluster.world.runFor(Duration.ofMillis(4_000 + cluster.random().nextInt(1_000)));
    cluster.coordinators.cutPower(cluster.coordinators.leader());
    cluster.servers.stream().filter(server -> server.zone() == 0).forEach(ServerProcess::cutPower);
    long unanswered = 0;
    for (int millis = 0; millis < 6_000; millis += 10) {
      cluster.world.runFor(Duration.ofMillis(10));
      unanswered += everyGroupAnswers() ? 0 : 10;
    }
    return unanswered;
  }

  @Test
  void writesAndReadsGoOnWithNoCoordinatorEvenThroughARestartedRouter() {
    start(1);
    IntStream.range(0, 3).forEach(cluster.coordinators::cutPower);
    cluster.routers.forEach(RouterProcess::kill);
    cluster.routers.forEach(RouterProcess::startIfDown);
    cluster.world.runFor(Duration.ofSeconds(90));

    var clients = new Clients(cluster, tally);
    clients.overwrite(ledger, ledger.ids);
    cluster.world.runFor(Duration.ofMillis(100));
    var _ = clients.read(ledger, ledger.ids);
    cluster.world.runFor(Duration.ofMillis(100));

    assertThat(tally.of(Tally.ACKNOWLEDGED)).isEqualTo(ledger.ids.size());
    assertThat(tally.of(Tally.READ)).isEqualTo(ledger.ids.size());
    assertThat(everyGroupAnswers()).isTrue();
  }

  private void start(long seed) {
    var shape = new SimCluster.Shape(3, 6, 1, 8, 3, 2);
    cluster = new SimCluster(new SimWorld(seed), shape, Tuning.DEFAULT);
    var operator = new Operator(cluster);
    operator.createIndex(id -> ledger = new Ledger(id, 40, shape.groups()));
    cluster.await(() -> operator.idle() && cluster.unrest().isEmpty(), LIMIT, () -> "no start");
  }

  private boolean everyGroupAnswers() {
    return IntStream.range(0, cluster.shape.groups())
        .allMatch(group -> cluster.servers.stream().anyMatch(server -> answers(server, group)));
  }

  private static boolean answers(ServerProcess server, int group) {
    return server.run() != null
        && server.run().replication().canAnswer(group, server.maps.current().version());
  }
}
