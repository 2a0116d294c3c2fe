package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The patience that servers earned in a slow spell can end in the middle of a peer's silence. */
class EndingPatienceTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aServerThatNobodyHearsIsStillEvictedBeforeItEvictsBothOthers(int unheard) {
    for (int seed = 0; seed < 60; seed++) {
      var rig = new Rig(3, 1, seed);
      for (int next = 0; next < 3; next++) {
        SimNode node = rig.server((unheard + next) % 3).node();
        node.pause();
        rig.run(0.7 + rig.world.random().nextDouble(0.1));
        node.resume();
      }
      rig.run(17 + rig.world.random().nextDouble(1.5));

      for (int other : new int[] {(unheard + 1) % 3, (unheard + 2) % 3}) {
        rig.world.cut(rig.address(unheard), rig.address(other));
      }
      // Requests wake the servers between their ticks, so heartbeats leave before evictions do.
      for (int write = 0; write < 400; write++) {
        var _ = rig.send(rig.op("id" + write, "one"));
        rig.run(0.01);
      }

      assertThat(rig.group().inSyncServers())
          .as("seed %d", seed)
          .hasSize(2)
          .doesNotContain(unheard);
    }
  }
}
