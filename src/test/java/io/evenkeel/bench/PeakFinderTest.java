package io.evenkeel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeakFinderTest {
  private final List<Pace.Open> tried = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(doubles = {500, 800, 1_000, 1_300, 2_000})
  void endsJustBelowThePeakInAFewSteps(double guess) {
    assertThat(find(guess, pace -> pace.perSecond() <= 1_000)).isTrue();
    assertThat(tried.getLast().perSecond()).isBetween(920.0, 1_000.0);
    assertThat(tried).hasSizeLessThanOrEqualTo(8);
  }

  @Test
  void reportsOnlyARateThatHeldForTheLongStep() {
    assertThat(find(900, pace -> pace.perSecond() <= (pace.seconds() == 30 ? 800 : 1_000)))
        .isTrue();
    assertThat(tried.getLast().seconds()).isEqualTo(30);
    assertThat(tried.getLast().perSecond()).isBetween(720.0, 800.0);
  }

  @Test
  void oneHiccupDoesNotCapTheResult() {
    assertThat(find(500, pace -> tried.size() != 2 && pace.perSecond() <= 1_000)).isTrue();
    assertThat(tried.getLast().perSecond()).isBetween(920.0, 1_000.0);
  }

  @Test
  void givesUpWhenNothingHolds() {
    assertThat(find(900, _ -> false)).isFalse();
  }

  private boolean find(double guess, Predicate<Pace.Open> holds) {
    return new PeakFinder(10, 30).find(guess, pace -> tried.add(pace) && holds.test(pace));
  }
}
