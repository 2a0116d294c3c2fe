package io.evenkeel.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A twelfth of the servers are lost while searches take half of every core. */
class RebuildTest {
  private static final int SEARCHES = 200;

  /** Slow searches load the servers at a rate that is quick to simulate. */
  @Test
  void copiesComeBeforeMovesAndEverySearchIsAnswered() {
    List<Map<String, Double>> steps =
        ScaleSim.run(
            "--servers 24 --per-machine 2 --routers 2 --listings 10000 --cost SEARCH=1800"
                + " --lost 0,1 --grace 2 --seconds 2,4,10,10,10 --searches "
                + SEARCHES);

    for (Map<String, Double> step : steps.subList(2, steps.size())) {
      assertThat(step)
          .doesNotContainKey("searches 429/s")
          .containsEntry("map wrongly-evicted", 0.0);
      assertThat(step.get("searches good/s")).isGreaterThan(0.9 * SEARCHES);
    }
    assertThat(steps.get(2).get("copies moved/s")).as("while copies are made").isLessThan(100);
    assertThat(steps.getLast())
        .containsEntry("map whole-groups", steps.getFirst().get("map whole-groups"));
    assertThat(steps.getLast().get("copies moved/s")).as("afterwards").isGreaterThan(1_000);
  }
}
