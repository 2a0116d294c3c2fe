package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  private static final long HEAP = 512 << 20;
  private static final List<HeapShare> YIELDING =
      Arrays.stream(HeapShare.values()).filter(share -> share.leastOf(HEAP) > 0).toList();

  private final HeapBudget budget = new HeapBudget(HEAP);
  private final Map<HeapShare, Long> held = new EnumMap<>(HeapShare.class);

  @Test
  void eachAloneHasItsWholeLimit() {
    assertThat(YIELDING).allMatch(each -> budget.limitWhileHolding(each, 0) == each.mostOf(HEAP));
  }

  @Test
  void sharesThatTakeAllTheyMayFillThreeQuartersWhateverAFoldHolds() {
    var random = new Random(1);
    for (int round = 0; round < 100; round++) {
      hold(HeapShare.FOLDS, random.nextLong(HEAP / 3));
      var order = new ArrayList<>(YIELDING);
      Collections.shuffle(order, random);

      assertThat(sumAfterFilling(order)).isEqualTo(HEAP / 4 * 3);
    }
  }

  @Test
  void theyFitTheHeapEvenIfThoseThatCannotYieldAreFull() {
    hold(HeapShare.FOLDS, HeapShare.FOLDS.mostOf(HEAP) + (32 << 20));
    hold(HeapShare.ANALYZERS, HeapShare.ANALYZERS.mostOf(HEAP));
    hold(HeapShare.KEYWORD_NOTES, HeapShare.KEYWORD_NOTES.mostOf(HEAP));
    hold(HeapShare.LARGE_ANSWERS, HeapShare.LARGE_ANSWERS.mostOf(HEAP));

    assertThat(sumAfterFilling(YIELDING)).isLessThan(HEAP);
    assertThat(held.values()).allMatch(bytes -> bytes >= 8 << 20);
  }

  private void hold(HeapShare share, long bytes) {
    budget.add(share, bytes - held.getOrDefault(share, 0L));
    held.put(share, bytes);
  }

  private long sumAfterFilling(List<HeapShare> shares) {
    for (HeapShare share : shares) {
      long limit = budget.limitWhileHolding(share, held.getOrDefault(share, 0L));
      assertThat(budget.limitWhileHolding(share, limit)).isEqualTo(limit);
      held.put(share, limit);
    }
    return held.values().stream().mapToLong(Long::longValue).sum();
  }
}
