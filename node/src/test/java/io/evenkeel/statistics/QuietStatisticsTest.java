package io.evenkeel.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Counters;
import io.evenkeel.index.Edition;
import io.evenkeel.index.ServedListings;
import io.evenkeel.index.SmallIndex;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.tree.Tree;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What keeping the statistics up to date costs 200 servers and a router, in messages. */
class QuietStatisticsTest {
  private static final int SERVERS = 200;
  private static final int LEAF = SERVERS - 1;
  private static final ServedListings ONE = new ServedListings(SmallIndex.ofTitles("nurse"), 0);
  private static final ServedListings TWO =
      new ServedListings(SmallIndex.ofTitles("nurse", "cook"), 1);

  @TempDir Path folder;

  private final SimWorld world = new SimWorld(1);
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(SERVERS, SERVERS, 3, 1), world::nowNanos);
  private final SimNode[] nodes = new SimNode[SERVERS];
  private final ServedListings[] listings = new ServedListings[SERVERS];
  private final Set<Address> routers = new HashSet<>();
  private SimNode router;
  private StatisticsClients statistics;

  private void start(int indexes) {
    for (int i = 0; i < indexes; i++) {
      var expected = new HashMap<Long, Integer>();
      maps.current().indexes().forEach(each -> expected.put(each.id(), each.mappingVersion()));
      var index =
          new Command.ChangeIndexes.NewIndex("jobs-" + i, Schema.define("{}".getBytes(UTF_8)), 0);
      maps.apply(new Command.ChangeIndexes(i, expected, index, Map.of(), List.of()));
    }
    assertThat(maps.current().indexes()).hasSize(indexes);
    IntStream.range(0, SERVERS).forEach(this::boot);
    router = world.boot(new Address("router", 1));
    statistics = new StatisticsClients(router, router.calls(), maps, () -> routers, router);
    world.runFor(Duration.ofSeconds(10));
    assertTheRouterCounts(SERVERS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void anIdleClusterIsPolledOnceAMinute(int indexes) {
    start(indexes);
    long byLeaf = nodes[LEAF].messagesSent();
    long byRouter = router.messagesSent();

    world.runFor(Duration.ofMinutes(1));

    assertThat(nodes[LEAF].messagesSent() - byLeaf).isEqualTo(1);
    assertThat(router.messagesSent() - byRouter).isEqualTo(15);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void writesCostAServerOneMessageASecond(int indexes) {
    start(indexes);
    Arrays.fill(
        listings,
        new ServedListings(
            SmallIndex.ofTitles(Collections.nCopies(60, "nurse").toArray(String[]::new)), 0));
    world.runFor(Duration.ofSeconds(10));
    long before = nodes[LEAF].messagesSent();

    for (int revision = 1; revision <= 40; revision++) {
      Arrays.fill(listings, new ServedListings(listings[0].segments(), revision));
      world.runFor(Duration.ofMillis(500));
    }

    assertThat(nodes[LEAF].messagesSent() - before).isBetween(19L, 22L);
  }

  @Test
  void aChangeOnOneServerOfAnIdleClusterReachesTheRouter() {
    start(2);
    listings[LEAF] = TWO;

    world.runFor(Duration.ofSeconds(7));

    assertTheRouterCounts(SERVERS + 1);
  }

  @Test
  void aRefreshOfManyIndexesPollsTwiceAtMost() {
    start(16);
    long before = nodes[LEAF].messagesSent();

    assertThat(world.runUntil(statistics.refresh()::isDone, Duration.ofSeconds(1))).isTrue();

    assertThat(nodes[LEAF].messagesSent() - before).isBetween(1L, 2L);
  }

  @Test
  void afterARefreshEveryRouterHasItsCounts() {
    maps.apply(maps.current().raising(OtherRouters.LEVEL));
    SimNode other = world.boot(new Address("other-router", 1));
    SimNode frozen = world.boot(new Address("frozen-router", 1));
    frozen.pause();
    routers.addAll(List.of(other.self(), frozen.self()));
    var others = new StatisticsClients(other, other.calls(), maps, () -> routers, other);
    start(1);
    router.level().raise(OtherRouters.LEVEL);
    StatisticsClient theirs = others.of(Edition.searched(maps.current().indexes().getFirst()));

    for (int added = 1; added <= 3; added++) {
      listings[added] = TWO;
      Duration allowed = Duration.ofMillis(added == 1 ? 1500 : 500);

      assertThat(world.runUntil(statistics.refresh()::isDone, allowed)).isTrue();
      assertThat(theirs.newest().docCount("title")).isEqualTo(SERVERS + added);
    }
  }

  @Test
  void aRouterThatMissedAVersionGetsItWhenItsLinksReturn() {
    start(1);
    world.filter((from, _, message) -> from.equals(router.self()) && message.bulky());
    listings[LEAF] = TWO;
    world.runFor(Duration.ofSeconds(40));
    assertTheRouterCounts(SERVERS);

    world.filter((_, _, _) -> false);
    world.runFor(Duration.ofSeconds(11));

    assertTheRouterCounts(SERVERS + 1);
  }

  private void assertTheRouterCounts(int listings) {
    for (Edition edition : Edition.all(maps.current())) {
      assertThat(statistics.of(edition).newest().docCount("title")).isEqualTo(listings);
    }
  }

  private void boot(int server) {
    SimNode node = world.boot(maps.current().server(server).address());
    nodes[server] = node;
    var index =
        new Publisher.ServingIndex() {
          @Override
          public <T> T read(
              Edition edition, Counters counters, Function<ServedListings, T> reading) {
            return reading.apply(Objects.requireNonNullElse(listings[server], ONE));
          }
        };
    Publisher.start(
        node,
        node.calls(),
        new Tree(node.self(), maps, node.calls()),
        maps,
        index,
        _ -> true,
        node,
        folder.resolve("index"));
  }
}
