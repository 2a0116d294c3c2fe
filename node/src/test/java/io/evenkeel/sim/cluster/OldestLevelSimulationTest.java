package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * Whole nodes that stay at the oldest feature level. Replay a failing seed with {@link Seeds},
 * {@code -Dsim.whole} and {@code -Dsim.oldest=true}.
 */
class OldestLevelSimulationTest {
  private static final int FIRST = 100;

  @Test
  void thePromisesHoldForRacingClients() {
    check(ApiRun::new, 2, Tally.SEARCHED);
  }

  @Test
  void soTheyDoThroughRecoveries() {
    check(RecoveryRun::new, 2, Tally.GAVE_WAY);
  }

  @Test
  void andForScrolls() {
    check(ScrollRun::new, 2, ScrollRun.FINISHED);
  }

  private static void check(Seeds.Kind kind, int usualCount, String work) {
    int count = Integer.getInteger("sim.seeds", usualCount);
    Seeds seeds = Seeds.runWhole(kind.atOldestLevel(), FIRST, count);

    assertThat(seeds.failures).isEmpty();
    assertThat(seeds.tally.of(work)).as(work).isGreaterThan(count);
  }
}
