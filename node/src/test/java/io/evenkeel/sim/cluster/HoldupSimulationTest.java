package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Replay a failing seed with {@link Seeds} and {@code -Dsim.whole=holdups}. */
class HoldupSimulationTest {
  private static final int SEEDS = Integer.getInteger("sim.seeds", 4);

  @Test
  void requestsKeepTheirOrderThroughBriefPausesAndIdleRouters() {
    Seeds seeds = Seeds.runWhole(HoldupRun::new, 0, SEEDS);

    assertThat(seeds.failures).isEmpty();
    assertThat(seeds.tally.of(HoldupRun.PASSED)).as("requests that were passed").isPositive();
  }
}
