package io.evenkeel.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Growth;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LevelRaiserTest {
  private static final int OLD = FeatureLevel.OLDEST;
  private static final int NEW = OLD + 1;

  private final SimWorld world = new SimWorld(1);
  private final SimNode leader = world.boot(new Address("coordinator", 0));
  private final SimNode router = world.boot(new Address("router", 0));
  private final SimNode server = world.boot(new Address("server", 0));
  private final LevelRaiser raiser =
      new LevelRaiser(NEW, () -> Stream.of(leader.self(), router.self()), leader, leader.calls());
  private ClusterMap map = mapAt(OLD);
  private final List<Command> submitted = new ArrayList<>();

  @BeforeEach
  void upgradeAll() {
    List.of(leader, router, server).forEach(node -> supports(node, NEW));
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

  /** An older release would ignore the checkpoints that returning servers keep. */
  @Test
  void butNotBelowTheOldestThatThisReleaseSpeaks() {
    map = mapAt(OLD - 1);
    server.crash(false);

    raiser.beganToLead(map, submitted::add);
    assertThat(submitted).as("before any server can register").containsExactly(map.raising(OLD));

    submitted.clear();
    assertThat(afterSomeRounds()).as("if that was lost").containsOnly(map.raising(OLD));
  }

  private static ClusterMap mapAt(int level) {
    List<Integer> members = List.of(0);
    return new ClusterMap(
        1,
        List.of(server(0, ServerInfo.State.DOWN), server(1, ServerInfo.State.GONE)),
        List.of(new Group(0, 1, 0, members, List.of(new Replica(0, 1)), members, 1, members, 0)),
        List.of(),
        List.of(),
        Lineage.NONE,
        Map.of("feature-level", Integer.toString(level)),
        Growth.NONE);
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
            _ -> completedFuture(new FeatureLevel.Supported(newest, null)));
  }

  private static ServerInfo server(int id, ServerInfo.State state) {
    return new ServerInfo(id, "s" + id, new Address("server", id), "m", "z", 1, state, false);
  }
}
