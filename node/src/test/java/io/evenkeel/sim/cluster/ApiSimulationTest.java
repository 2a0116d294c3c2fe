package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Replay a failing seed with {@link Seeds} and {@code -Dsim.whole=api}. */
class ApiSimulationTest {
  private static final int SEEDS = Integer.getInteger("sim.seeds", 10);

  @Test
  void allFivePromisesHoldForRacingClientsThroughRandomFaults() {
    Seeds seeds = Seeds.runWhole(ApiRun::new, 0, SEEDS);

    assertThat(seeds.failures).isEmpty();
    for (String work :
        List.of(
            Tally.ACKNOWLEDGED,
            Tally.READ,
            Tally.SEARCHED,
            ApiReaders.PARTIAL,
            ApiWriters.HUNG_UP,
            ApiWriters.NOOPS,
            Tally.SUPERSEDED,
            ApiWriters.BY_QUERY,
            ApiReaders.EXPORTED,
            Splits.SPLIT,
            WordAudit.AUDITED)) {
      assertThat(seeds.tally.of(work)).as(work).isGreaterThan(SEEDS);
    }
  }

  @Test
  void aSeedAlwaysGivesTheSameRun() {
    assertThat(Seeds.runWhole(ApiRun::new, 0, 1).tally.toString())
        .contains("events")
        .isEqualTo(Seeds.runWhole(ApiRun::new, 0, 1).tally.toString());
  }
}
