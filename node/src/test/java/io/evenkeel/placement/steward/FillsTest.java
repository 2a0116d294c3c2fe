package io.evenkeel.placement.steward;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FillsTest {
  private static final double LEVEL = 1.1;

  private final Fills fills = new Fills();

  @Test
  void whileGroupsChangeHandsAServerIsDoneOnlyWhenItIsNearTheMean() {
    assertThat(fills.finished(Map.of(7, 960, 8, 940), 1_000, LEVEL, true, 0)).containsExactly(7);
    assertThat(fills.finished(Map.of(8, 940), 1_000, LEVEL, true, 60_000_000_000L)).isEmpty();
  }

  @Test
  void aServerThatStopsGainingIsDoneTenSecondsLaterHoweverEmpty() {
    for (int second = 0; second <= 30; second++) {
      assertThat(at(second, 20 * second)).isEmpty();
    }

    assertThat(at(39, 605)).isEmpty();
    assertThat(at(40, 605)).containsExactly(7);
  }

  @Test
  void aLargeServerGoesOnFillingThoughItGainsUnderAHundredthInTenSeconds() {
    for (int second = 0; second < 60; second++) {
      long now = Duration.ofSeconds(second).toNanos();
      assertThat(fills.finished(Map.of(7, 2_000 * second), 4_000_000, LEVEL, false, now)).isEmpty();
    }
  }

  @Test
  void aServerThatReturnsWithTooManyListingsIsDoneWhenItHasShedThem() {
    for (int second = 0; second < 15; second++) {
      assertThat(at(second, 1_200 - 10 * second)).isEmpty();
    }

    assertThat(at(15, 1_040)).containsExactly(7);
  }

  @Test
  void aFullServerIsNotDoneWhileMovesAreStillLevellingAWord() {
    for (int second = 0; second <= 20; second++) {
      assertThat(withRatio(second, 1.72 - 0.02 * second)).isEmpty();
    }

    assertThat(withRatio(21, 1.28)).containsExactly(7);
  }

  @Test
  void aWordThatDoesNotFallHoldsAServerBackForTenSecondsOnly() {
    for (int second = 0; second < 10; second++) {
      assertThat(withRatio(second, 1.5 + 0.1 * (second % 2))).isEmpty();
    }

    assertThat(withRatio(10, 1.5)).containsExactly(7);
  }

  @Test
  void inANearlyEmptyClusterThereIsNothingToWaitFor() {
    assertThat(fills.finished(Map.of(7, 0), 5, LEVEL, false, 0)).containsExactly(7);
  }

  @Test
  void unlessItsOldServersAreOverTheLeastCap() {
    assertThat(fills.finished(Map.of(7, 0), 15, 62 / 32.0, true, 0)).isEmpty();
    assertThat(fills.finished(Map.of(7, 3), 15, 41 / 32.0, true, 1)).containsExactly(7);
  }

  private List<Integer> withRatio(int second, double worstRatio) {
    return fills.finished(
        Map.of(7, 1_000), 1_000, worstRatio, false, Duration.ofSeconds(second).toNanos());
  }

  private List<Integer> at(int second, int listings) {
    return fills.finished(
        Map.of(7, listings), 1_000, LEVEL, false, Duration.ofSeconds(second).toNanos());
  }
}
