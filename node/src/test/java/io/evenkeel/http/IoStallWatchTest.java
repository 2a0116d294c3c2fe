package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IoStallWatchTest {
  private long nowNanos;
  private final IoStallWatch watch = new IoStallWatch(() -> nowNanos);

  @Test
  void aRequestFromBeforeAStallIsInDoubtUntilTheSocketsHaveBeenRead() {
    assertThat(watch.isCurrentFor(0)).isTrue();
    nowNanos += 10 * IoStallWatch.TICK.toNanos();
    assertThat(watch.isCurrentFor(0)).as("before the thread has run again").isFalse();

    tick(1);
    assertThat(watch.isCurrentFor(0)).isFalse();
    tick(2);
    assertThat(watch.isCurrentFor(0)).isTrue();
  }

  @Test
  void aRequestThatIsReadJustAfterAStallMayHaveItsCloseBehindIt() {
    nowNanos += 10 * IoStallWatch.TICK.toNanos();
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
      nowNanos += IoStallWatch.TICK.toNanos();
      watch.tick();
    }
  }
}
