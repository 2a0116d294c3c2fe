package io.evenkeel.tree;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Health;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollCallsTest {
  private static final ClusterMap WIDE = FirstAssignment.example(2_000, 2_000, 3, 1);

  record Trouble(int server) {}

  private final SimWorld world = new SimWorld(1);
  private final List<SimNode> servers = new ArrayList<>();
  private final List<RollCalls> routers = new ArrayList<>();
  private LocalCoordinator maps;

  private void start(ClusterMap map, int routerCount) {
    Codec.accept(Trouble.class);
    maps = new LocalCoordinator(map, world::nowNanos);
    for (ServerInfo server : map.servers()) {
      servers.add(world.boot(server.address()));
      List<Object> troubles = server.id() == 5 ? List.of(new Trouble(5)) : List.of();
      rollCalls(servers.getLast()).serve(server, () -> completedFuture(troubles));
    }
    for (int i = 0; i < routerCount; i++) {
      routers.add(rollCalls(world.boot(router(i))));
    }
  }

  private static Address router(int number) {
    return new Address("router-" + number, 1);
  }

  private RollCalls rollCalls(SimNode node) {
    var tree = new Tree(node.self(), maps, node.calls());
    return new RollCalls(tree, new SharedWork(tree, node, node.calls(), maps), maps);
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 100})
  void fiftyRoutersCostAServerTwoRollCallsASecondHoweverOftenTheyAreProbed(int periodMillis) {
    start(WIDE, 50);

    probeForFourSeconds(Duration.ofMillis(periodMillis));

    long rounds = 2 * 4 + 2;
    assertThat(servers.getLast().messagesSent()).isBetween(1L, rounds);
    assertThat(servers.subList(1, servers.size()))
        .allMatch(server -> server.messagesSent() <= rounds * (Tree.FAN_IN + 1));
    assertThat(servers.getFirst().messagesSent()).isLessThanOrEqualTo(rounds * (Tree.FAN_IN + 50));
  }

  @Test
  void aSmallClustersServerHearsFromARouterAtMostTwentyTimesASecond() {
    start(FirstAssignment.example(12, 48, 3, 1), 1);

    probeForFourSeconds(Duration.ofMillis(1));

    assertThat(servers).allMatch(server -> server.messagesSent() <= 20 * 4 + 1);
  }

  private void probeForFourSeconds(Duration period) {
    List<CompletableFuture<RollCall>> taken = new ArrayList<>();
    for (long left = Duration.ofSeconds(4).dividedBy(period); left > 0; left--) {
      for (RollCalls router : routers) {
        taken.add(router.take());
        world.runFor(period.dividedBy(routers.size()));
      }
    }
    world.runFor(Duration.ofSeconds(2));
    assertThat(taken).allMatch(roll -> roll.resultNow().present().size() == servers.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 1_999})
  void aFrozenServerIsAloneInBeingAbsentWhateverItHeads(int frozen) {
    start(WIDE, 1);
    servers.get(frozen).pause();

    RollCall roll = take();

    assertThat(roll.absent(WIDE)).containsExactly(WIDE.server(frozen));
    assertThat(roll.troubles(Trouble.class)).containsExactly(new Trouble(5));
    var green = new Health(Health.Status.GREEN, List.of(), 0, 0, 0, 0);
    assertThat(green.withSilent(WIDE, roll.absent(WIDE)).status()).isEqualTo(Health.Status.YELLOW);
  }

  @Test
  void aHeadThatHearsNoneOfItsSubtreeHidesNone() {
    start(WIDE, 1);
    Address root = servers.getFirst().self();
    world.filter((from, to, _) -> to.equals(servers.get(1).self()) && !from.equals(root));

    assertThat(take().absent(WIDE)).isEmpty();
  }

  @Test
  void aServerThatDiesDuringOneRollCallIsAbsentForWhoeverAsksNext() {
    start(WIDE, 2);
    servers.get(700).pause();
    var earlier = routers.getLast().take();
    world.runFor(Duration.ofMillis(100));
    servers.getLast().crash(true);

    assertThat(take().absent(WIDE)).extracting(ServerInfo::id).containsExactly(700, 1_999);
    assertThat(earlier.resultNow().absent(WIDE)).extracting(ServerInfo::id).containsExactly(700);
  }

  @Test
  void aRootThatOnlyTheRouterMissesIsAbsent() {
    start(WIDE, 1);
    world.cut(router(0), servers.getFirst().self());

    assertThat(take().absent(WIDE)).containsExactly(WIDE.server(0));
  }

  @Test
  void aRootThatHearsOnlyTheRouterHidesNobody() {
    start(WIDE, 1);
    world.filter((from, to, _) -> to.equals(servers.getFirst().self()) && !from.equals(router(0)));

    assertThat(take().absent(WIDE)).isEmpty();
  }

  @Test
  void norDoAFrozenRootAndItsFrozenSuccessor() {
    start(WIDE, 1);
    servers.subList(0, 2).forEach(SimNode::pause);

    assertThat(take().absent(WIDE)).extracting(ServerInfo::id).containsExactly(0, 1);
  }

  private RollCall take() {
    var roll = routers.getFirst().take();
    assertThat(world.runUntil(roll::isDone, Duration.ofSeconds(10))).isTrue();
    return roll.join();
  }
}
