package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.fanout.FrameTimes.Cause;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowFramesTest {
  private final SimWorld world = new SimWorld(1);
  private final SimNode server = world.boot(new Address("server", 1));
  private final List<String> log = new ArrayList<>();
  private final SlowFrames slow = new SlowFrames(server, log::add);

  @Test
  void oneLineGivesTheMeanWaitsOfThePeriodsSlowFrames() {
    frame(10, 90);
    frame(1, 2);
    frame(50, 10);
    world.runFor(Duration.ofMinutes(1));

    assertThat(log)
        .containsExactly(
            "Slow frames: 2, of up to 100 ms. Their mean ms: map 0, edits 30, queue 50,"
                + " searching 0, collector 0, core 0");
  }

  @Test
  void aLineIsOfNoFrameThatAnEarlierOneHad() {
    frame(500, 0);
    world.runFor(Duration.ofMinutes(1));
    frame(0, 60);
    world.runFor(Duration.ofMinutes(1));

    assertThat(log).hasSize(2).last().asString().contains("1, of up to 60 ms", "edits 0, queue 60");
  }

  private void frame(int editsMillis, int queueMillis) {
    var times = new FrameTimes(server);
    world.runFor(Duration.ofMillis(editsMillis));
    times.waitedFor(Cause.EDITS);
    world.runFor(Duration.ofMillis(queueMillis));
    times.waitedFor(Cause.QUEUE);
    slow.ended(times);
  }
}
