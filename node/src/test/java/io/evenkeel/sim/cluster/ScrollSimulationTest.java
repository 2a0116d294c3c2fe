package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Replay a failing seed with {@link Seeds} and {@code -Dsim.whole=scrolls}, or {@code
 * =points-in-time}.
 */
class ScrollSimulationTest {
  private static final int SEEDS = Integer.getInteger("sim.seeds", 10);

  @Test
  void aScrollShowsEachLastingMatchOnceThroughEditsAndRandomFaults() {
    check(Seeds.runWhole(ScrollRun::new, 0, SEEDS));
  }

  @Test
  void soDoesAPointInTimeThatIsPagedByFrom() {
    check(Seeds.runWhole(ScrollRun::ofPointsInTime, 0, SEEDS));
  }

  private static void check(Seeds seeds) {
    assertThat(seeds.failures).isEmpty();
    for (String work : List.of(ScrollRun.FINISHED, ScrollRun.EDITED, Splits.SPLIT)) {
      assertThat(seeds.tally.of(work)).as(work).isGreaterThan(SEEDS);
    }
  }
}
