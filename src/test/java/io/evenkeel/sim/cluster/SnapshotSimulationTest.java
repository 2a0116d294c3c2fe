package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SnapshotSimulationTest {
  private static final int FIRST = Integer.getInteger("sim.first", 0);
  private static final int SEEDS = Integer.getInteger("sim.seeds", 5);

  private static final Tally tally = new Tally();

  @BeforeAll
  static void checkEveryRestore() {
    assertThat(IntStream.range(FIRST, FIRST + SEEDS))
        .allSatisfy(
            seed -> {
              var run = new SnapshotRun(seed);
              run.run();
              tally.addAll(run.tally);
            });
    System.out.println(tally);
  }

  @Test
  void whatIsRestoredIsWholeWhateverFailsOrSplitsMeanwhile() {
    assertThat(tally.of(SnapshotRun.RESTORED)).isGreaterThan(SEEDS / 2);
    assertThat(tally.of(SnapshotRun.MOMENTS)).isPositive();
  }

  @Test
  @KnownBug(value = "moments-refused-after-faults", sometimes = true)
  void enoughMomentsCanBeRestored() {
    assertThat(tally.of(SnapshotRun.MOMENTS)).isGreaterThan(SEEDS);
  }
}
