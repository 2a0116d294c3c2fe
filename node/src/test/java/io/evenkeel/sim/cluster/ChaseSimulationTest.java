package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Replay a failing seed with {@link Seeds} and {@code -Dsim.whole=chases}. */
class ChaseSimulationTest {
  private static final int SEEDS = Integer.getInteger("sim.seeds", 4);

  @Test
  void noReadGoesBackThoughMembersLagAndGroupsChange() {
    Seeds seeds = Seeds.runWhole(ChaseRun::new, 0, SEEDS);

    assertThat(seeds.failures).isEmpty();
    for (String work :
        List.of(
            Tally.ACKNOWLEDGED,
            Tally.READ,
            Tally.SEARCHED,
            ApiReaders.COUNTED,
            ShareSearches.WHOLE,
            MemberGets.ANSWERED,
            PinnedReaders.SCROLLED,
            PinnedReaders.PINNED)) {
      assertThat(seeds.tally.of(work)).as(work).isGreaterThan(5L * SEEDS);
    }
    for (String change : List.of(Tally.MOVED, LaggingRun.HANDOVERS, LaggingRun.RISES)) {
      assertThat(seeds.tally.of(change)).as(change).isPositive();
    }
  }
}
