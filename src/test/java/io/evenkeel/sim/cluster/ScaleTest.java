package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ScaleTest {
  @Test
  void aServersMessagesDoNotGrowInStepWithTheCluster() {
    var small = new Scale(50, _ -> {});
    var large = new Scale(150, _ -> {});
    small.run();
    large.run();

    for (String phase : List.of("idle", "writes", "moves")) {
      assertThat(large.loads.get(phase).get("server").mostMessages())
          .as(phase)
          .isLessThan(1.5 * small.loads.get(phase).get("server").mostMessages());
    }
  }
}
