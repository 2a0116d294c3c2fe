package io.evenkeel.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.tools.bench.PeakFinder.Finding;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeakFinderTest {
  private final List<SendSchedule.Open> tried = new ArrayList<>();
  private final List<Double> held = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(doubles = {500, 800, 1_000, 1_300, 2_000})
  void endsJustBelowThePeakInAFewSteps(double guess) {
    search(guess, 1_000);
    assertThat(held).isSorted();
    assertThat(held.getLast()).isBetween(920.0, 1_000.0);
    assertThat(tried).hasSizeLessThanOrEqualTo(8);
  }

  @Test
  void everyStepMustHoldForTheWholeTime() {
    search(1_500, 1_000);
    assertThat(tried).extracting(SendSchedule.Open::seconds).containsOnly(30.0);
  }

  @Test
  void aHighGuessCostsAtMostTwoWholeSteps() {
    search(4_000, 1_000);
    assertThat(held).hasSizeBetween(1, 2);
  }

  @Test
  void givesUpWhenNothingHolds() {
    search(900, 0);
    assertThat(tried.getLast().perSecond()).isBetween(100.0, 200.0);
  }

  private void search(double guess, double peak) {
    PeakFinder.Trial trial =
        pace -> {
          tried.add(pace);
          if (pace.perSecond() > peak) {
            return pace.perSecond() > 1.1 * peak ? Finding.BROKE_AT_ONCE : Finding.BROKE;
          }
          held.add(pace.perSecond());
          return Finding.HELD;
        };
    new PeakFinder(30, trial).searchFrom(guess);
  }
}
