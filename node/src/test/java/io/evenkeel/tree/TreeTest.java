package io.evenkeel.tree;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TreeTest {
  private static final int SERVERS = 2000;

  record RollCall() implements Question<Present> {}

  record Present(List<Integer> ids) {}

  private final SimWorld world = new SimWorld(1);
  private final List<SimNode> nodes = new ArrayList<>();
  private Tree router;

  @BeforeEach
  void start() {
    ClusterMap map = FirstAssignment.example(SERVERS, SERVERS, 3, 1);
    var maps = new LocalCoordinator(map, world::nowNanos);
    for (ServerInfo server : map.servers()) {
      SimNode node = world.boot(server.address());
      nodes.add(node);
      new Tree(node.self(), maps, node.calls())
          .register(
              RollCall.class,
              node,
              _ -> completedFuture(new Present(List.of(server.id()))),
              (a, b) -> new Present(Stream.concat(a.ids.stream(), b.ids.stream()).toList()));
    }
    SimNode node = world.boot(new Address("router", 1));
    router = new Tree(node.self(), maps, node.calls());
  }

  @Test
  void everyServerAnswersOnceAndNoneTalksToMany() {
    Gathered<Present> gathered = rollCall();

    assertThat(gathered.answer().ids).isEqualTo(IntStream.range(0, SERVERS).boxed().toList());
    assertThat(gathered.missing()).isEmpty();
    assertThat(nodes).allMatch(node -> node.messagesSent() <= 17);
  }

  @Test
  void deadServersAreNamedAndThoseBelowThemStillAnswer() {
    List.of(0, 2, 3, 1999).forEach(id -> nodes.get(id).crash(false));

    Gathered<Present> gathered = rollCall();

    assertThat(gathered.missing()).containsExactly(0, 2, 3, 1999);
    assertThat(gathered.answer().ids).hasSize(SERVERS - 4).doesNotHaveDuplicates();
  }

  @Test
  void aFrozenLeafCostsOnlyItsOwnAnswer() {
    nodes.getLast().pause();

    assertThat(rollCall().missing()).containsExactly(SERVERS - 1);
  }

  @Test
  void aServerThatOnlyItsParentCannotReachIsAskedThroughAnother() {
    world.cut(nodes.get(0).self(), nodes.get(1).self());
    world.cut(nodes.get(1).self(), nodes.get(0).self());
    assertThat(rollCall().missing()).contains(1);

    for (int i = 0; i < 3; i++) {
      Gathered<Present> gathered = rollCall();
      assertThat(gathered.missing()).isEmpty();
      assertThat(gathered.answer().ids).hasSize(SERVERS).doesNotHaveDuplicates();
    }
  }

  private Gathered<Present> rollCall() {
    var gathered = router.gather(new RollCall(), Duration.ofSeconds(2));
    assertThat(world.runUntil(gathered::isDone, Duration.ofSeconds(3))).isTrue();
    return gathered.join();
  }
}
