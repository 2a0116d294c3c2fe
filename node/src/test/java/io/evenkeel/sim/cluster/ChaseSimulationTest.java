package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Replay a failing seed with {@link Seeds}, and {@code -Dsim.lagging=true} or {@code
 * -Dsim.whole=chases}.
 */
class ChaseSimulationTest {
  private static final int SEEDS = Integer.getInteger("sim.seeds", 2);
  private static final int GUARD_SEEDS = 20 * SEEDS;

  @Test
  void noGuardLetsAReadGoBack() {
    Seeds seeds = Seeds.run(GuardChaseRun::new, 0, GUARD_SEEDS);

    assertThat(seeds.failures).isEmpty();
    for (String work :
        List.of(
            Tally.ACKNOWLEDGED,
            ChasingSearches.HITS,
            ChasingSearches.HIDDEN,
            ChasingSearches.EARLY,
            Tally.ANNOUNCED,
            Tally.POLLED,
            Tally.INSISTED,
            MemberGets.ANSWERED,
            Tally.MOVED,
            LaggingRun.HANDOVERS)) {
      assertThat(seeds.tally.of(work)).as(work).isGreaterThan(GUARD_SEEDS);
    }
    assertThat(seeds.tally.of(Splits.SPLIT)).isPositive();
    assertThat(seeds.tally.of(LaggingRun.RISES)).isPositive();
  }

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
  }
}
