package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Edition;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sixty routers in a cluster that is large enough for them to fetch through mirrors. */
class MirrorTest {
  private static final Edition INDEX = new Edition(7_000, 0);

  private final SimWorld world = new SimWorld(1);
  private final ClusterMap map = FirstAssignment.example(100, 100, 3, 1);
  private final Address root = map.server(0).address();
  private final List<StatisticsClient> routers = new ArrayList<>();
  private Published newest = version(1);
  private int requests;

  @BeforeEach
  void start() {
    var maps = new LocalCoordinator(map, world::nowNanos);
    SimNode first = world.boot(root);
    first.calls().serve(Fetch.Newest.class, first, fetch -> completedFuture(answer(fetch)));
    for (int id = 1; id < map.servers().size(); id++) {
      SimNode node = world.boot(map.server(id).address());
      var mirror = new Mirror(INDEX, node, node.calls(), new Tree(node.self(), maps, node.calls()));
      node.calls().serve(Fetch.Poll.class, node, poll -> mirror.poll(poll.held()));
    }
    for (int i = 0; i < 60; i++) {
      SimNode node = world.boot(new Address("router-" + i, 1));
      routers.add(
          new StatisticsClient(INDEX, node, node.calls(), maps, new Keepers(maps), List::of, node));
    }
    world.runFor(Duration.ofSeconds(2));
  }

  @Test
  void everyRouterGetsANewVersionThoughTheRootHearsFromFourServers() {
    requests = 0;
    newest = version(2);
    announce(2);
    world.runFor(Duration.ofSeconds(1));

    assertAllHold(newest);
    assertThat(requests).isBetween(4, 4 * 5);
  }

  @Test
  void aMirrorNeverTakesARouterBackToAnOlderVersion() {
    Published second = version(2);
    newest = second;
    routers.forEach(router -> router.refresh());
    world.runFor(Duration.ofMillis(20));
    newest = null; // As when another server has just become the root.

    for (int step = 0; step < 40; step++) {
      announce(1);
      world.runFor(Duration.ofMillis(50));
      assertAllHold(second);
    }
  }

  @Test
  void routersAskTheRootThemselvesWhenTheirMirrorsCannot() {
    world.filter((from, to, _) -> to.equals(root) && from.host().startsWith("server"));
    newest = version(2);
    announce(2);
    world.runFor(Duration.ofSeconds(5));

    assertAllHold(newest);
  }

  private void announce(int version) {
    routers.forEach(router -> router.announced(version));
  }

  private Fetch.Found answer(Fetch.Newest fetch) {
    requests++;
    return Fetch.Found.unless(fetch.held(), newest);
  }

  private void assertAllHold(Published published) {
    assertThat(routers).allMatch(router -> router.newest().version() == published.version());
  }

  private static Published version(int version) {
    return new Published(version, new TermCounts(Map.of(), 0), 0);
  }
}
