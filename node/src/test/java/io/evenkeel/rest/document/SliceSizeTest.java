package io.evenkeel.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.MemoryBudget;
import org.junit.jupiter.api.Test;

class SliceSizeTest {
  private static final int PER_STEP = 1024;
  private static final Action LISTING =
      WriterTest.action(Action.Type.INDEX, "1", "x".repeat(SliceSize.STEP_BYTES / PER_STEP));
  private static final Action UPDATE = WriterTest.action(Action.Type.UPDATE, "1", "{}");

  private final MemoryBudget memory = new MemoryBudget(20 * SliceSize.STEP_HEAP_BYTES);

  @Test
  void aSmallClustersSliceIsOneStepAndIsNotCharged() {
    assertThat(fill(among(SliceSize.GROUPS_PER_STEP))).isEqualTo(PER_STEP);
    assertThat(memory.usedBytes()).isZero();
  }

  @Test
  void aSliceGrowsWithTheGroupsAndGivesItsMemoryBack() {
    SliceSize size = among(5 * SliceSize.GROUPS_PER_STEP);

    assertThat(fill(size)).isEqualTo(5 * PER_STEP);
    assertThat(memory.usedBytes()).isEqualTo(4 * SliceSize.STEP_HEAP_BYTES);

    size.reset();
    assertThat(memory.usedBytes()).isZero();
    assertThat(fill(size)).isEqualTo(5 * PER_STEP);
  }

  @Test
  void slicesNeverMakeTheBudgetTight() {
    assertThat(fill(among(8_000))).isEqualTo(11 * PER_STEP);
    assertThat(fill(among(8_000))).isEqualTo(PER_STEP);
    assertThat(memory.isTight()).isFalse();
  }

  @Test
  void aSliceWithAnUpdateDoesNotGrow() {
    SliceSize size = among(8_000);
    assertThat(size.isFullWith(UPDATE)).isFalse();
    assertThat(fill(size)).isLessThan(PER_STEP);

    size.reset();
    for (int i = 0; i < 2 * PER_STEP + 1; i++) {
      assertThat(size.isFullWith(LISTING)).isFalse();
    }
    assertThat(size.isFullWith(UPDATE)).isTrue();
  }

  private SliceSize among(int groups) {
    return new SliceSize(memory.new Claim(), groups);
  }

  private static int fill(SliceSize size) {
    int listings = 1;
    while (!size.isFullWith(LISTING)) {
      listings++;
    }
    return listings;
  }
}
