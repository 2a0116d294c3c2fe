package io.evenkeel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CompilerPriorityTest {
  private final SimWorld world = new SimWorld(1);
  private long searches;
  private int lowered;

  private void run(int seconds, int searchesASecond) {
    for (int i = 0; i < seconds; i++) {
      searches += searchesASecond;
      world.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void theCompilerGivesWayOnceAndByTheEndOfARehearsal() {
    CompilerPriority.lowerOnceWarm(
        world.boot(new Address("server", 1)), () -> searches, () -> lowered++);

    run(600, 1);
    assertThat(lowered).as("hardly searched").isZero();
    run(10, 1_500);
    assertThat(lowered).as("half way").isZero();
    run(10, 1_500);
    assertThat(lowered).isOne();
    run(60, 5_000);
    assertThat(lowered).isOne();
  }
}
