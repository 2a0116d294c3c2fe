package io.evenkeel.placement.steward;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.placement.bank.BankMessage;
import io.evenkeel.placement.bank.Office;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The root of 2,000 servers, none of which answers in time. */
class StewardTest {
  private final SimWorld world = new SimWorld(1);
  private final Set<BankMessage.Term> terms = new HashSet<>();
  private final Steward steward = steward();

  @Test
  void serversThatComeAndGoLeaveEachTermTimeToRaiseCaps() {
    for (int flap = 0; flap < 40; flap++) {
      steward.lead(IntStream.range(0, 2_000 - flap % 2).toArray(), /* urgent= */ false);
      world.runFor(Duration.ofMillis(1_500));
    }

    assertThat(terms).hasSizeBetween(3, 4);
  }

  @Test
  void aServerThatHasStartedDoesNotWaitForThat() {
    steward.lead(IntStream.range(0, 1_999).toArray(), /* urgent= */ false);
    world.runFor(Duration.ofSeconds(1));
    steward.lead(IntStream.range(0, 2_000).toArray(), /* urgent= */ true);
    world.runFor(Duration.ofSeconds(1));

    assertThat(terms).hasSize(2);
  }

  private Steward steward() {
    var map = FirstAssignment.example(1, 1, 1, 0);
    SimNode node = world.boot(map.server(0).address());
    var maps = new LocalCoordinator(map, node);
    var absent = List.of(new Address("no-coordinator", 1));
    var cluster = new ClusterConfig("", absent, 2, 1, 2, ClusterConfig.Placement.TWO_CHOICE);
    return new Steward(
        node,
        new Tree(node.self(), maps, node.calls()),
        maps::current,
        new RemoteCoordinators(cluster, maps, node, node.calls()),
        new Office(0, node, (_, message, _) -> terms.add(((BankMessage.Open) message).term())),
        CompletableFuture::completedFuture,
        /* steers= */ true);
  }
}
