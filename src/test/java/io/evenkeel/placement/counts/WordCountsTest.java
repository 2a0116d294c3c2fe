package io.evenkeel.placement.counts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.SteeredWords;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WordCountsTest {
  private static final int GROUPS = 3;
  private static final int WORDS = 12;

  @Test
  void countsEqualPlainSumsWhateverTheOrderOfAddingRemovingAndClearing() {
    var random = new Random(1);
    var counts = new WordCounts();
    SteeredWords list = SteeredWords.NONE;
    int[][] plain = new int[WORDS][GROUPS];
    for (int step = 0; step < 20_000; step++) {
      int group = random.nextInt(GROUPS);
      int word = random.nextInt(WORDS);
      int times = word % 2 == 0 ? 1 : random.nextInt(300);
      if (random.nextInt(50) == 0) {
        counts.clear(group);
        Arrays.stream(plain).forEach(byGroup -> byGroup[group] = 0);
      } else if (random.nextBoolean()) {
        for (int i = 0; i < times; i++, plain[word][group]++) {
          counts.add(group, new long[] {word}, _ -> ("w" + word).getBytes(UTF_8));
        }
      } else {
        for (int i = 0; i < times; i++, plain[word][group]--) {
          counts.remove(group, word);
        }
      }

      assertThat(counts.count(word)).isEqualTo(Arrays.stream(plain[word]).sum());
      if (random.nextInt(5) == 0) {
        list =
            SteeredWords.NONE.revised(
                random.longs(WORDS, 0, WORDS).distinct().toArray(), new long[0]);
      }
      int[] bySlot = counts.counts(list);
      List<Long> others = counts.unsteered(list, _ -> 1);
      int mostOutside = 0;
      for (int each = 0; each < WORDS; each++) {
        int slot = list.slotOf(each);
        int sum = Arrays.stream(plain[each]).sum();
        assertThat(slot < 0 ? sum : bySlot[slot]).isEqualTo(sum);
        assertThat(others.contains((long) each)).isEqualTo(slot < 0 && sum > 0);
        mostOutside = Math.max(mostOutside, slot < 0 ? sum : 0);
      }
      assertThat(counts.mostOutside(list)[0]).isEqualTo(mostOutside);
      assertThat(counts.name(word)).isIn(null, "w" + word);
    }
  }
}
