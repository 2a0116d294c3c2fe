package io.evenkeel.redefine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Build;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.tasks.TaskBoard;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three healthy servers have built an index's next edition. */
class RedefinerTest {
  private final SimWorld world = new SimWorld(1);
  private final List<SimNode> nodes =
      FirstAssignment.example(3, 1, 3, 1).servers().stream()
          .map(ServerInfo::address)
          .map(world::boot)
          .toList();
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(3, 1, 3, 1), nodes.getFirst());
  private boolean level;
  private boolean counted;

  @BeforeEach
  void redefine() {
    Schema schema = Schema.parse(Schema.define("{}".getBytes(UTF_8)));
    maps.apply(
        new Command.CreateIndex(
            "jobs", Editions.begin(schema, StrictJson.newObject(), 1, 0, 17), 0, 1));
    nodes.forEach(this::start);
  }

  @Test
  void theSwitchWaitsForLevelWordsHoweverLongThatTakes() {
    world.runFor(Duration.ofMinutes(10));
    assertThat(hasSwitched()).as("switched with uneven words").isFalse();

    level = true;
    world.runFor(Duration.ofSeconds(5));
    assertThat(hasSwitched()).isTrue();
  }

  @Test
  void theWordsMustStillBeLevelOnceTheStatisticsAreReady() {
    level = true;
    assertThat(world.runUntil(() -> counted, Duration.ofSeconds(5))).isTrue();

    level = false;
    world.runFor(Duration.ofSeconds(5));
    assertThat(hasSwitched()).as("switched with uneven words").isFalse();
  }

  private boolean hasSwitched() {
    return Schema.parse(maps.current().indexes().getFirst().definition()).next() == null;
  }

  private void start(SimNode node) {
    var tree = new Tree(node.self(), maps, node.calls());
    Redefiner.start(
        new Redefiner.Parts(
            node,
            tree,
            maps,
            maps,
            TaskBoard.serve(node.calls(), node, maps, tree),
            _ -> {
              counted = true;
              return completedFuture(true);
            },
            _ -> completedFuture(level),
            () -> Instant.EPOCH),
        new Redefiner.Local(
            _ -> new Build(1_000, 1_000, 0, null),
            (_, _) -> 0,
            _ -> completedFuture(Map.of(0, 0L))));
  }
}
