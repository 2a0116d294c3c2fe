package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Edition;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router that starts while the root is frozen. */
class StatisticsClientTest {
  private static final Edition INDEX = new Edition(7_000, 0);
  private static final Published PUBLISHED = new Published(1, new TermCounts(Map.of(), 0), 0);

  private final SimWorld world = new SimWorld(1);
  private SimNode root;
  private StatisticsClient client;

  @BeforeEach
  void start() {
    ClusterMap map = FirstAssignment.example(3, 12, 3, 1);
    var maps = new LocalCoordinator(map, world::nowNanos);
    root = world.boot(map.server(0).address());
    root.calls()
        .serve(
            Fetch.class,
            root,
            fetch ->
                completedFuture(
                    Fetch.Found.of(
                        fetch instanceof Fetch.Earlier(_, int version)
                                && version != PUBLISHED.version()
                            ? null
                            : PUBLISHED)));
    root.pause();
    SimNode router = world.boot(new Address("router", 1));
    client =
        new StatisticsClient(
            INDEX, router, router.calls(), maps, new Keepers(maps), List::of, router);
  }

  @Test
  void theFirstStatisticsAreAwaitedPastAFailedRequest() {
    assertAwaits(client.first());
  }

  @Test
  void aCursorWaitsForAFrozenRootThatHasItsVersion() {
    var found = client.pinned(PUBLISHED.version());
    assertThat(world.runUntil(found::isDone, Duration.ofSeconds(5))).isFalse();
    root.resume();

    assertThat(world.runUntil(found::isDone, Duration.ofSeconds(1))).isTrue();
    assertThat(found.join().map(Statistics::version)).contains(PUBLISHED.version());
  }

  @Test
  void aCursorGetsNoOtherVersionThanItsOwn() {
    var found = client.pinned(PUBLISHED.version() + 1);
    root.resume();

    assertThat(world.runUntil(found::isDone, Duration.ofSeconds(20))).isTrue();
    assertThat(found.exceptionNow())
        .as("two keepers did not answer")
        .isInstanceOfSatisfying(
            ApiException.class, failure -> assertThat(failure.status()).isEqualTo(503));
  }

  @Test
  void aSearchFailsRatherThanRankWithoutStatistics() {
    CompletableFuture<Statistics> first = client.first();

    assertThat(world.runUntil(first::isDone, Duration.ofSeconds(15))).isTrue();
    assertThat(first.exceptionNow())
        .isInstanceOfSatisfying(
            ApiException.class, failure -> assertThat(failure.status()).isEqualTo(503));
  }

  private void assertAwaits(CompletableFuture<Statistics> wanted) {
    assertThat(world.runUntil(wanted::isDone, Duration.ofSeconds(8))).isFalse();
    root.resume();

    assertThat(world.runUntil(wanted::isDone, Duration.ofSeconds(1))).isTrue();
    assertThat(wanted.join().version()).isEqualTo(PUBLISHED.version());
  }
}
