package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotSimulationTest {
  private static final int FIRST = Integer.getInteger("sim.first", 0);
  private static final int SEEDS = Integer.getInteger("sim.seeds", 5);

  @Test
  void aRestoreWhoseSnapshotIsDeletedIsWholeOrSaysSoAndLeavesNoIndex() {
    new DeletedSnapshotRun(1).run();
  }

  @Test
  void whatIsRestoredIsWholeWhateverFailsOrSplitsMeanwhile() {
    runSeeds(SnapshotRun::new);
  }

  @Test
  void soItIsWhenTheLogIsUpsetAndAnIndexIsRestoredInPlace() {
    assertThat(runSeeds(UpsetSnapshotRun::new).of(UpsetSnapshotRun.IN_PLACE))
        .isGreaterThanOrEqualTo(SEEDS);
  }

  /** In these a file is noted between two restarts, while the coordinators do not answer. */
  @ParameterizedTest
  @ValueSource(ints = {1038, 1049, 1054})
  void aGroupThatRecoversOnAnotherMemberBeginsNoBranch(int seed) {
    var run = new UpsetSnapshotRun(seed);
    run.run();
    assertThat(run.tally.of(SnapshotRun.MOMENTS)).isPositive();
  }

  private static Tally runSeeds(IntFunction<SnapshotRun> runs) {
    var tally = new Tally();
    assertThat(IntStream.range(FIRST, FIRST + SEEDS))
        .allSatisfy(
            seed -> {
              var run = runs.apply(seed);
              run.run();
              tally.addAll(run.tally);
            });
    System.out.println(tally);
    assertThat(tally.of(SnapshotRun.RESTORED)).isGreaterThan(SEEDS / 2);
    assertThat(tally.of(SnapshotRun.MOMENTS)).isGreaterThan(SEEDS);
    assertThat(tally.of(SnapshotRun.REFUSING)).isLessThanOrEqualTo(SEEDS / 20);
    return tally;
  }
}
