package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.base.BaseMemory;
import io.evenkeel.runtime.DiskSpace.Level;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MemoryGaugeTest {
  private static final Edition JOBS = new Edition(1, 0);
  private static final Edition FAIRS = new Edition(2, 0);

  private long roomMib = 1000;
  private final Runnable restore = BaseMemory.limitAll(() -> roomMib << 20);
  private final MemoryGauge gauge = new MemoryGauge();
  private long nowNanos;

  @AfterEach
  void restoreMemory() {
    restore.run();
  }

  private boolean need(Edition edition, long mib) {
    nowNanos += Duration.ofSeconds(1).toNanos();
    return gauge.need(edition, mib << 20, nowNanos);
  }

  private Level levelAt(long mib) {
    assertThat(need(JOBS, mib)).as("it stays open at %d MiB", mib).isTrue();
    return gauge.level();
  }

  @Test
  void growthIsRefusedWellBeforeAnIndexMustClose() {
    assertThat(levelAt(700)).isEqualTo(Level.AMPLE);
    assertThat(levelAt(800)).isEqualTo(Level.LOW);
    assertThat(levelAt(900)).isEqualTo(Level.FULL);
    assertThat(levelAt(990)).isEqualTo(Level.EXHAUSTED);
    assertThat(levelAt(1040)).isEqualTo(Level.EXHAUSTED);

    assertThat(need(JOBS, 1070)).isFalse();
  }

  @Test
  void allIndexesCountTogether() {
    need(FAIRS, 500);
    assertThat(levelAt(400)).isEqualTo(Level.FULL);

    need(FAIRS, 0);
    assertThat(gauge.level()).isEqualTo(Level.AMPLE);
    assertThat(gauge.hasRoomFor(450 << 20, nowNanos)).isTrue();
    assertThat(gauge.hasRoomFor(500 << 20, nowNanos)).isFalse();
  }

  @Test
  void whenAnotherProcessTakesTheMemoryOnlyAnIndexThatGoesOnGrowingCloses() {
    need(FAIRS, 100);
    need(JOBS, 500);
    roomMib = 200;

    assertThat(levelAt(520).isFull()).isTrue();
    assertThat(need(JOBS, 600)).isFalse();
    assertThat(need(FAIRS, 100)).isTrue();
  }
}
