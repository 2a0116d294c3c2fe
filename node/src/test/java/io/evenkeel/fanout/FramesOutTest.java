package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FramesOutTest {
  private final FanOutRig rig = new FanOutRig(1, 12, 0);

  @Test
  void framesWhoseMessagesWereLostDoNotHoldUpLaterSearches() {
    rig.world.isolate(rig.router.self());
    searchFor(Duration.ofMillis(800));
    rig.world.heal();

    rig.assertComplete(rig.search(Duration.ofSeconds(1)));
    for (int later = 0; later < 100; later++) {
      rig.assertComplete(rig.search(Duration.ofMillis(50)));
    }
  }

  @Test
  void serversThatAreAllBehindGetOnlyFourMoreFramesASecond() {
    IntStream.range(0, 12).forEach(server -> rig.queueFrames(server, Duration.ofSeconds(10)));
    searchFor(Duration.ofSeconds(5));

    assertThat(rig.framesQueued).isEqualTo(12 * (Lane.CHEAP.window + 4 * 5 - 1));
  }

  private void searchFor(Duration time) {
    for (int millis = 0; millis < time.toMillis(); millis += 8) {
      var _ = rig.begin(1);
      rig.world.runFor(Duration.ofMillis(8));
    }
  }
}
