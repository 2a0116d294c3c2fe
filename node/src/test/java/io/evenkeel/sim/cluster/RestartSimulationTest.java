package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Replay a failing seed with {@link Seeds} and {@code -Dsim.whole=restarts}. */
class RestartSimulationTest {
  private static final int SEEDS = Integer.getInteger("sim.seeds", 4);

  @Test
  void aLargeIndexThatIsKilledWhileItOpensLosesNothing() {
    Seeds seeds = Seeds.runWhole(RestartRun::new, 0, SEEDS);

    assertThat(seeds.failures).isEmpty();
    assertThat(seeds.tally.of(CopyAudit.COMPARED)).isGreaterThan(SEEDS);
    assertThat(seeds.tally.of(RestartRun.HALF_OPEN)).isPositive();
  }
}
