package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ScaleTest {
  private static final List<String> STEADY = List.of("idle", "writes", "searches", "moves");
  private static final int SERVERS = 192;

  /** Neighbours, watchers of the map and children in the tree, whatever the cluster's size. */
  private static final int SERVERS_FIXED_PEERS = 24 + 24 + 16;

  private static final Scale SMALL = new Scale(SERVERS / 3 + 1, 0, _ -> {});
  private static final Scale LARGE = new Scale(SERVERS, 0, _ -> {});

  @BeforeAll
  static void run() {
    SMALL.run();
    LARGE.run();
  }

  @Test
  void aServersMessagesDoNotGrowInStepWithTheCluster() {
    for (String phase : STEADY) {
      assertThat(LARGE.loads.get(phase).get("server").mostMessages())
          .as(phase)
          .isLessThan(1.5 * SMALL.loads.get(phase).get("server").mostMessages());
    }
  }

  @Test
  void nobodyTalksToMoreThanAFewTimesTheRootOfTheCluster() {
    var loads = LARGE.loads.get("moves");
    double root = Math.sqrt(SERVERS);

    assertThat((double) loads.get("router").mostPeers()).isLessThan(3 * root);
    assertThat((double) loads.get("coordinator").mostPeers()).isLessThan(5 * root);
    assertThat((double) loads.get("server").mostPeers()).isLessThan(SERVERS_FIXED_PEERS + 2 * root);
  }

  @Test
  void searchesStayCompleteThroughAFrozenRelayAndTheLossOfServers() {
    assertThat(LARGE.tally.of(WideSearches.COMPLETE)).isGreaterThan(300);
    assertThat(LARGE.tally.of(WideSearches.INCOMPLETE)).isZero();
  }
}
