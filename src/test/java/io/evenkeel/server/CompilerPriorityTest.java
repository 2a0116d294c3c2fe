package io.evenkeel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CompilerPriorityTest {
  private final SimWorld world = new SimWorld(1);
  private long searches;
  private long compiledMillis;
  private int lowered;

  private void run(int seconds, int searchesASecond, int compilingMillisASecond) {
    for (int i = 0; i < seconds; i++) {
      searches += searchesASecond;
      compiledMillis += compilingMillisASecond;
      world.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void theCompilerKeepsItsPriorityUntilItHasCaughtUpWithManySearches() {
    CompilerPriority.lowerOnceWarm(
        world.boot(new Address("server", 1)),
        () -> searches,
        () -> compiledMillis,
        () -> lowered++);

    run(600, 1, 0);
    assertThat(lowered).as("hardly searched").isZero();
    run(120, 5_000, 400);
    assertThat(lowered).as("still compiling").isZero();
    run(60, 5_000, 20);
    assertThat(lowered).isOne();
  }
}
