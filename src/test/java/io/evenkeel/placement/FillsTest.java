package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FillsTest {
  private final Fills fills = new Fills();

  @Test
  void aServerNearTheMeanIsDoneThreeSecondsAfterTheLastGroupHasChanged() {
    Map<Integer, Integer> listings = Map.of(7, 960, 8, 940);

    assertThat(fills.finished(listings, 1_000, true, 0)).isEmpty();
    assertThat(fills.finished(listings, 1_000, false, 1_000_000_000L)).isEmpty();
    assertThat(fills.finished(listings, 1_000, false, 3_900_000_000L)).isEmpty();
    assertThat(fills.finished(listings, 1_000, false, 4_000_000_000L)).containsExactly(7);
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
  void aServerThatReturnsWithTooManyListingsIsDoneWhenItHasShedThem() {
    for (int second = 0; second < 15; second++) {
      assertThat(at(second, 1_200 - 10 * second)).isEmpty();
    }

    assertThat(at(15, 1_040)).containsExactly(7);
  }

  @Test
  void inANearlyEmptyClusterThereIsNothingToWaitFor() {
    assertThat(fills.finished(Map.of(7, 0), 5, false, 0)).containsExactly(7);
  }

  private List<Integer> at(int second, int listings) {
    return fills.finished(Map.of(7, listings), 1_000, false, Duration.ofSeconds(second).toNanos());
  }
}
