package io.evenkeel.index.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.ApiException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One search has overdrawn the room, and another comes. */
class SearchMemoryTest {
  private static final int LARGE = 8 << 20;

  private final WorkingRoom room = new WorkingRoom(4 << 20);
  private final SearchBudget budget = new SearchBudget();
  private final SearchMemory first = new SearchMemory(room, new SearchBudget());
  private final SearchMemory second = new SearchMemory(room, budget);

  @BeforeEach
  void overdraw() {
    first.take(LARGE);
  }

  @AfterEach
  void end() {
    first.clear();
    second.clear();
  }

  @Test
  void aLargeOneWaitsUntilTheFirstHasEnded() {
    var waits = new AtomicInteger();
    budget.holdTo(
        () -> {
          if (waits.incrementAndGet() == 2) {
            first.clear();
          }
          return true;
        },
        false);

    second.take(LARGE);

    assertThat(waits).hasValue(2);
  }

  @Test
  void butOnlyUntilItsDeadlineAndASmallOneNotAtAll() {
    budget.holdTo(() -> false, false);

    second.take(1 << 20);
    assertThatThrownBy(() -> second.take(LARGE)).hasMessageContaining("given up");
  }

  @Test
  void aCheapThreadNeverWaits() {
    budget.holdTo(() -> true, true);

    assertThatThrownBy(() -> second.take(LARGE))
        .isInstanceOfSatisfying(
            ApiException.class, each -> assertThat(each.type()).isEqualTo(SearchBudget.NOT_BRIEF));
  }

  @Test
  void oneThatCouldNeverFitIsRefused() {
    assertThatThrownBy(() -> second.take(Runtime.getRuntime().maxMemory() / 3))
        .hasMessageContaining("is limited to");
  }
}
