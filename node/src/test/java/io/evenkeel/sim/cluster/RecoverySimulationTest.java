package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Replay a failing seed with {@link Seeds} and {@code -Dsim.whole=recoveries}. */
class RecoverySimulationTest {
  private static final int SEEDS = Integer.getInteger("sim.seeds", 8);

  @Test
  void everyCopyKeepsThePromisesThoughEachRecoveryMeetsASecondFault() {
    Seeds seeds = Seeds.runWhole(RecoveryRun::new, 0, SEEDS);

    assertThat(seeds.failures).isEmpty();
    for (String work :
        List.of(
            Tally.ACKNOWLEDGED,
            Tally.SEARCHED,
            ShareSearches.WHOLE,
            CopyAudit.COMPARED,
            SecondFaults.DURING_RECOVERY,
            Splits.SPLIT)) {
      assertThat(seeds.tally.of(work)).as(work).isGreaterThan(SEEDS / 2);
    }
  }
}
