package io.evenkeel.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Counters;
import io.evenkeel.index.Edition;
import io.evenkeel.index.ServedListings;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.statistics.Publisher.Size;
import io.evenkeel.tree.Tree;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When the root of three servers has them count their terms. */
class PublisherTest {
  private static final int LOST = 2;

  @TempDir Path folder;

  private final SimWorld world = new SimWorld(1);
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(3, 1, 3, 1), world::nowNanos);
  private long listingsEach = 20_000;
  private int countings;
  private final Set<Long> countedAsOf = new HashSet<>();
  private Runnable afterCounting = () -> {};

  @BeforeEach
  void start() {
    maps.apply(new Command.CreateIndex("jobs", Schema.define("{}".getBytes(UTF_8)), 0, 1));
    for (ServerInfo server : maps.current().servers()) {
      SimNode node = world.boot(server.address());
      var tree = new Tree(node.self(), maps, node.calls());
      Publisher.startMeasuring(
          node,
          node.calls(),
          tree,
          maps,
          this::count,
          (_, _) -> new Size(listingsEach, 0, true),
          node,
          folder);
    }
    assertThat(countingsInAMinute()).isEqualTo(3);
  }

  @Test
  void aMassDeleteIsCounted() {
    listingsEach /= 2;

    assertThat(countingsInAMinute()).isEqualTo(3);
  }

  @Test
  void nothingIsCountedWhileALostServersListingsMoveToTheOthers() {
    maps.apply(new Command.DeclareLost(LOST));
    assertThat(maps.current().server(LOST).state()).isEqualTo(ServerInfo.State.GONE);
    assertThat(maps.current().group(0).owners()).contains(LOST);

    for (; listingsEach <= 30_000; listingsEach += 5_000) {
      assertThat(countingsInAMinute()).isZero();
    }
    listingsEach = 61_000; // The last count lacks most of what they now have.
    assertThat(countingsInAMinute()).isEqualTo(2);
  }

  @Test
  void allServersCountAsOfOneMapWhileListingsMove() {
    countedAsOf.clear();
    afterCounting =
        () -> {
          Group group = maps.current().group(0);
          maps.apply(new Command.PublishGeneration(0, group.epoch(), group.generation() + 1));
        };
    listingsEach /= 2;

    assertThat(countingsInAMinute()).isEqualTo(3);
    assertThat(countedAsOf).hasSize(1);
  }

  private int countingsInAMinute() {
    countings = 0;
    world.runFor(Duration.ofMinutes(1));
    return countings;
  }

  private <T> T count(Edition edition, Counters counters, Function<ServedListings, T> reading) {
    countings++;
    countedAsOf.add(counters.map().version());
    afterCounting.run();
    return reading.apply(new ServedListings(List.of(), 0));
  }
}
