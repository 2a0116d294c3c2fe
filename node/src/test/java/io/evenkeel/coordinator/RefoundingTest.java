package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Coordinators that start a new group after every store was lost. */
class RefoundingTest {
  /** In about one seed of fifty, the operator's word removes a member that has just joined. */
  @Test
  void allThreeWorkAgainThoughTheyAreDeclaredLostBackToBack() {
    assertThat(IntStream.range(0, 300).filter(seed -> !recovers(seed))).isEmpty();
  }

  private static boolean recovers(int seed) {
    var rig = new Rig(seed, 3);
    IntStream.range(0, 3).forEach(rig::server);
    rig.await("the layout", () -> rig.coordinators.map().laidOut());
    rig.world.runFor(Duration.ofSeconds(1));
    rig.world.weather(
        new SimWorld.Weather(Duration.ofMillis(1 + seed % 60), 0, Duration.ZERO, 0, 0));
    for (int i = 0; i < 3; i++) {
      rig.coordinators.kill(i);
      rig.coordinators.disk(i).replace(new byte[0]);
    }
    for (int i = 0; i < 3; i++) {
      rig.coordinators.start(i);
      rig.world.runFor(Duration.ofMillis(rig.world.random().nextInt(500)));
    }
    rig.world.runFor(Duration.ofSeconds(4));
    IntStream.range(0, 3).forEach(i -> rig.await(rig.client.coordinators().declareLost(i)));
    return rig.world.runUntil(rig.coordinators::allWork, Duration.ofSeconds(40));
  }
}
