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
    assertSoundAndBusy(Seeds.run(0, SEEDS));
  }

  @Test
  void soItDoesWithLateWrites() {
    Seeds seeds = Seeds.run(Run::withLateWrites, 0, SEEDS);

    assertSoundAndBusy(seeds);
    assertThat(seeds.tally.of(Tally.SUPERSEDED)).isGreaterThan(3L * SEEDS);
  }

  @Test
  void soItDoesForSearchesThatChaseTheWrites() {
    Seeds seeds = Seeds.run(Run::withChasingSearches, SEEDS, SEEDS);

    assertSoundAndBusy(seeds);
    for (String work :
        List.of(
            ChasingSearches.HITS,
            ChasingSearches.HIDDEN,
            Tally.ANNOUNCED,
            Tally.POLLED,
            Tally.INSISTED)) {
      assertThat(seeds.tally.of(work)).as(work).isGreaterThan(SEEDS);
    }
  }

  @Test
  void soItDoesAtTheOldestFeatureLevel() {
    Seeds.Kind chased = Run::withChasingSearches;
    Seeds seeds = Seeds.run(chased.atOldestLevel(), SEEDS, SEEDS);

    assertSoundAndBusy(seeds);
    for (String work : List.of(ChasingSearches.HITS, Tally.GAVE_WAY, Tally.GAVE_WAY_AHEAD)) {
      assertThat(seeds.tally.of(work)).as(work).isGreaterThan(SEEDS);
    }
  }

  private static void assertSoundAndBusy(Seeds seeds) {
    assertThat(seeds.failures).isEmpty();
    for (String work :
        List.of(Tally.ACKNOWLEDGED, Tally.READ, Tally.SEARCHED, Tally.MOVED, Splits.SPLIT)) {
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
      for (Seeds.Kind kind : List.<Seeds.Kind>of(Run::new, Run::withLateWrites)) {
        assertThat(traceOf(kind, seed)).isEqualTo(traceOf(kind, seed));
      }
    }
  }

  private static List<String> traceOf(Seeds.Kind kind, long seed) {
    var trace = new ArrayList<String>();
    SeededRun run = kind.of(seed, trace::add);
    run.run();
    trace.add(run.tally.toString());
    return trace;
  }
}
