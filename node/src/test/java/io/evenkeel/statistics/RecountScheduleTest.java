package io.evenkeel.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.statistics.Publisher.Size;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecountScheduleTest {
  private static final long SOON = Duration.ofSeconds(5).toNanos();

  private final RecountSchedule recounts = new RecountSchedule(0);

  @BeforeEach
  void countAMillion() {
    recounts.ended(0, 0);
    recounts.counted(new Size(1_000_000, 1, true));
  }

  @Test
  void aSmallChangeWaitsUntilWritesRest() {
    assertThat(recounts.isDue(new Size(1_010_000, 2, true), true, false, SOON)).isFalse();
    assertThat(recounts.isDue(new Size(1_010_000, 2, true), true, false, SOON)).isTrue();
  }

  @Test
  void aCountOfUnknownAgeIsReplacedOnceEveryListingCanBeCounted() {
    recounts.mayBeOld();

    assertThat(recounts.isDue(new Size(900_000, 2, false), false, false, SOON)).isFalse();
    assertThat(recounts.isDue(new Size(1_000_000, 3, true), true, false, SOON)).isTrue();
  }

  @Test
  void andThatOnceWithoutARest() {
    recounts.ended(0, SOON);
    recounts.mayBeOld();
    assertThat(recounts.isDue(new Size(1_000_000, 3, true), true, false, SOON)).isTrue();

    recounts.ended(0, SOON);
    assertThat(recounts.isDue(new Size(1_000_000, 4, true), true, false, SOON)).isFalse();
  }

  @Test
  void anAbsentServerIsNotTakenForDeletes() {
    assertThat(recounts.isDue(new Size(900_000, 2, true), false, false, SOON)).isFalse();
    assertThat(recounts.isDue(new Size(900_000, 3, true), true, false, SOON)).isTrue();
  }

  @Test
  void aPartialCountMustHaveTwiceTheListingsOfTheLast() {
    assertThat(recounts.isDue(new Size(1_900_000, 2, true), false, false, SOON)).isFalse();
    assertThat(recounts.isDue(new Size(2_100_000, 2, true), false, false, SOON)).isTrue();
    assertThat(
            recounts.isDue(
                new Size(900_000, 3, true), false, false, Duration.ofMinutes(11).toNanos()))
        .isFalse();
  }
}
