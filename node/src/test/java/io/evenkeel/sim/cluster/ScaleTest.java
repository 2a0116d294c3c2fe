package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ScaleTest {
  /** Neighbours, watchers of the map and children in the tree, whatever the cluster's size. */
  private static final int SERVERS_FIXED_PEERS = 24 + 24 + 16;

  private static final Scale LARGE = new Scale(192, _ -> {});

  @BeforeAll
  static void run() {
    LARGE.run();
  }

  @Test
  void aServerTalksToFewOtherServers() {
    var shape = LARGE.cluster.shape;
    for (ServerProcess server : LARGE.cluster.servers) {
      assertThat(LARGE.peers.get(server.address))
          .hasSizeLessThan(SERVERS_FIXED_PEERS + shape.routers() + shape.coordinators());
    }
  }

  @Test
  void searchesStayCompleteThroughAFrozenRelayAndTheLossOfServers() {
    assertThat(LARGE.tally.of(WideSearches.COMPLETE)).isGreaterThan(300);
    assertThat(LARGE.tally.of(WideSearches.INCOMPLETE)).isZero();
  }
}
