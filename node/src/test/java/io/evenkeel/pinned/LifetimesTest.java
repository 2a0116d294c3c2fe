package io.evenkeel.pinned;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LifetimesTest {
  private static final long VIEW = 7;
  private static final long HOUR = Duration.ofHours(1).toMillis();

  private final Lifetimes one = new Lifetimes();
  private final Lifetimes other = new Lifetimes();

  @Test
  void lateWordOfAnEarlierPageDoesNotReviveAFinishedView() {
    other.use(VIEW, 1, HOUR);
    one.use(VIEW, 2, 0);

    one.hear(VIEW, other.of(VIEW, HOUR));
    one.use(VIEW, 1, HOUR);

    assertThat(one.spent()).containsExactly(VIEW);
  }

  @Test
  void twoServersKeepNoViewAliveBetweenThem() {
    one.use(VIEW, 1, 0);
    long ticks = ViewTiming.GRACE.dividedBy(ViewTiming.TICK);
    for (int tick = 1; tick < ticks; tick++) {
      other.hear(VIEW, one.of(VIEW, 0));
      assertThat(one.tick()).isEmpty();
      one.hear(VIEW, other.of(VIEW, 0));
      other.tick();
    }

    assertThat(one.tick()).containsExactly(VIEW);
  }
}
