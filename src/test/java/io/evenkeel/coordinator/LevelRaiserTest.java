package io.evenkeel.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LevelRaiserTest {
  private static final int OLD = FeatureLevel.FIRST;
  private static final int NEW = OLD + 1;

  private final SimWorld world = new SimWorld(1);
  private final SimNode leader = world.boot(new Address("coordinator", 0));
  private final SimNode router = world.boot(new Address("router", 0));
  private final SimNode server = world.boot(new Address("server", 0));
  private final ClusterMap map =
      ClusterMap.EMPTY.withServers(
          List.of(server(0, ServerInfo.State.DOWN), server(1, ServerInfo.State.GONE)));
  private final List<Command> submitted = new ArrayList<>();

  @BeforeEach
  void upgradeAll() {
    List.of(leader, router, server).forEach(node -> supports(node, NEW));
    var raiser =
        new LevelRaiser(NEW, () -> Stream.of(leader.self(), router.self()), leader, leader.calls());
    leader.every(Duration.ofMillis(500), () -> raiser.tick(map, submitted::add));
  }

  @Test
  void itRisesOnceTheLastRouterIsUpgraded() {
    supports(router, OLD);
    assertThat(afterSomeRounds()).isEmpty();

    supports(router, NEW + 1);
    assertThat(afterSomeRounds()).containsOnly(map.raising(NEW));
  }

  @Test
  void anOldOrSilentServerHoldsItBack() {
    supports(server, OLD);
    assertThat(afterSomeRounds()).isEmpty();

    server.crash(false);
    assertThat(afterSomeRounds()).isEmpty();
  }

  private List<Command> afterSomeRounds() {
    world.runFor(LevelRaiser.PERIOD.multipliedBy(3));
    return submitted;
  }

  private static void supports(SimNode node, int newest) {
    node.calls()
        .serve(
            FeatureLevel.AskSupported.class,
            node,
            _ -> completedFuture(new FeatureLevel.Supported(newest)));
  }

  private static ServerInfo server(int id, ServerInfo.State state) {
    return new ServerInfo(id, "s" + id, new Address("server", id), "m", "z", 1, state, false);
  }
}
