package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallWatchTest {
  private long nowNanos;
  private final StallWatch watch = new StallWatch(() -> nowNanos);

  @Test
  void aRequestFromBeforeAStallIsInDoubtUntilTheSocketsHaveBeenRead() {
    assertThat(watch.isCurrentFor(0)).isTrue();
    nowNanos += 10 * StallWatch.TICK.toNanos();
    assertThat(watch.isCurrentFor(0)).as("before the thread has run again").isFalse();

    tick(1);
    assertThat(watch.isCurrentFor(0)).isFalse();
    tick(2);
    assertThat(watch.isCurrentFor(0)).isTrue();
  }

  @Test
  void aRequestThatIsReadJustAfterAStallMayHaveItsCloseBehindIt() {
    nowNanos += 10 * StallWatch.TICK.toNanos();
    tick(5);
    long readNanos = nowNanos;
    assertThat(watch.isCurrentFor(readNanos)).isFalse();

    tick(2);
    assertThat(watch.isCurrentFor(readNanos)).isTrue();
    tick(50);
    assertThat(watch.isCurrentFor(nowNanos)).as("long after").isTrue();
  }

  private void tick(int times) {
    for (int i = 0; i < times; i++) {
      nowNanos += StallWatch.TICK.toNanos();
      watch.tick();
    }
  }
}
