package io.evenkeel.placement.steering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlotTableTest {
  @Test
  void itFindsEachWordAndNoOther() {
    var random = new SplittableRandom(1);
    for (int size = 1; size < 100_000; size += 1 + size / 5) {
      long[] words = random.longs(size).toArray();

      SlotTable table = SlotTable.of(words);

      assertThat(Arrays.stream(words).mapToInt(table::slotOf).toArray())
          .isEqualTo(IntStream.range(0, size).toArray());
      assertThat(random.longs(size).mapToInt(table::slotOf).distinct()).containsExactly(-1);
    }
  }

  @Test
  void wordsNeedBeNeitherRandomNorDistinct() {
    SlotTable table = SlotTable.of(LongStream.range(0, 3_000).map(i -> (i / 3) << 32).toArray());

    for (int word = 0; word < 1_000; word++) {
      assertThat(table.slotOf((long) word << 32)).isEqualTo(3 * word);
    }
  }
}
