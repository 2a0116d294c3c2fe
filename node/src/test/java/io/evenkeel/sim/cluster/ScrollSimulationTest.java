package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Replay a failing seed with {@link Seeds} and {@code -Dsim.whole=scrolls}. */
class ScrollSimulationTest {
  private static final int SEEDS = Integer.getInteger("sim.seeds", 10);

  @Test
  void aScrollShowsEachLastingMatchOnceThroughEditsAndRandomFaults() {
    Seeds seeds = Seeds.runWhole(ScrollRun::new, 0, SEEDS);

    assertThat(seeds.failures).isEmpty();
    for (String work : List.of(ScrollRun.FINISHED, ScrollRun.EDITED, Splits.SPLIT)) {
      assertThat(seeds.tally.of(work)).as(work).isGreaterThan(SEEDS);
    }
  }
}
