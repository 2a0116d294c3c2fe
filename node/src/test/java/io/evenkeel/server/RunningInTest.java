package io.evenkeel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunningInTest {
  private final SimWorld world = new SimWorld(1);
  private long searches;
  private final RunningIn server =
      new RunningIn(world.boot(new Address("server", 1)), () -> searches);

  @BeforeEach
  void start() {
    server.start();
  }

  @Test
  void aServerIsColdOnlyWhileItIsBusyAndUntilItHasAnsweredManySearches() {
    assertThat(isColdAfter(60, 20)).as("hardly searched").isFalse();
    assertThat(isColdAfter(2, 2_000)).isTrue();
    assertThat(isColdAfter(2, 0)).as("the clients have gone").isFalse();
    assertThat(isColdAfter(8, 2_000)).isTrue();
    assertThat(isColdAfter(3, 2_000)).isFalse();
  }

  @Test
  void aModestLoadDoesNotKeepItColdForMinutes() {
    assertThat(isColdAfter(19, 300)).isTrue();
    assertThat(isColdAfter(2, 300)).isFalse();
  }

  private boolean isColdAfter(int seconds, int searchesASecond) {
    for (int i = 0; i < 20 * seconds; i++) {
      searches += searchesASecond / 20;
      world.runFor(Duration.ofMillis(50));
    }
    return server.isCold();
  }
}
