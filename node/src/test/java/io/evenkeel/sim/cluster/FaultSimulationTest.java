package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replay a failing seed with {@link Seeds}. */
class FaultSimulationTest {
  private static final int SEEDS = 400;

  @Test
  void everyPromiseHoldsThroughRandomFaultsAndTheClusterRecovers() {
    Seeds seeds = Seeds.run(0, SEEDS);

    assertThat(seeds.failures).isEmpty();
    for (String work :
        List.of(
            Tally.ACKNOWLEDGED,
            Tally.SUPERSEDED,
            Tally.READ,
            Tally.SEARCHED,
            Tally.MOVED,
            Splits.SPLIT)) {
      assertThat(seeds.tally.of(work)).as(work).isGreaterThan(3L * SEEDS);
    }
  }

  /** In this seed they keep the budget empty just as a relay is cut off. */
  @Test
  void oldSearchesThatAskAgainAndAgainHoldUpNoNewOne() {
    assertThat(Seeds.run(63_777, 1).failures).isEmpty();
  }

  @Test
  void aSeedAlwaysGivesTheSameRun() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(traceOf(seed)).isEqualTo(traceOf(seed));
    }
  }

  private static List<String> traceOf(long seed) {
    var trace = new ArrayList<String>();
    var run = new Run(seed, trace::add);
    run.run();
    trace.add(run.tally.toString());
    return trace;
  }
}
