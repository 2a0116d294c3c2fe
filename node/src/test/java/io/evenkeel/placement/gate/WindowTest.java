package io.evenkeel.placement.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.FakeWaiter;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowTest {
  @ParameterizedTest
  @CsvSource({"1000, false, true", "50, true, true", "1000, true, false"})
  void refusalsSlowALoadToThePaceOfTheCaps(int tripMillis, boolean refused, boolean goesOnSoon) {
    var world = new SimWorld(1);
    var window =
        new Window(
            world.boot(new Address("leader", 1)),
            () -> Duration.ofMillis(20),
            () -> Duration.ofMillis(tripMillis));
    int weight = Window.weightAmong(2_000);
    while (!window.isFull()) {
      window.take(weight);
      if (refused) {
        window.giveBack(weight);
      } else {
        window.logged(0, 1, weight);
      }
    }
    window.committed(0, 1);
    var next = new FakeWaiter(0, () -> {});
    assertThat(window.admits(next)).isFalse();

    world.runFor(Duration.ofMillis(60));
    assertThat(next.isOver()).isEqualTo(goesOnSoon);
    world.runFor(Duration.ofSeconds(1));
    assertThat(next.isOver()).isTrue();
  }
}
