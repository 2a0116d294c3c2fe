package io.evenkeel.placement.counts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WordCountsTest {
  private static final int GROUPS = 3;
  private static final int WORDS = 12;
  private static final int COMMON_FROM = 24;

  @TempDir Path folder;

  @ParameterizedTest(name = "with {0} bytes of memory")
  @ValueSource(longs = {0, 20_000, 1 << 20})
  void countsEqualPlainSumsWhateverTheOrderOfAddingRemovingAndClearing(long memoryBytes) {
    try (var scratch = new OffHeap(folder, memoryBytes)) {
      compareWithPlainSums(new WordCounts(scratch));
    }
  }

  @Test
  void moreWordsThanTheHeapHoldsAreCountedExactly() throws IOException {
    SmallHeap.assertRuns(32, ManyWords.class, folder);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void wordsAreCountedOnADiskThatTakesNoFile() {
    try (var scratch = new OffHeap(folder.resolve("absent"), 0)) {
      countMany(new WordCounts(scratch), 10_000);
    }
  }

  @Test
  void anIndexWithVeryManyCommonWordsNamesItsCommonestAndLeavesRoomForOthers() {
    try (var scratch = new OffHeap(folder)) {
      var counts = new WordCounts(scratch);
      for (int word = 1; word <= 2 * News.MOST_COMMON; word++) {
        counts.add(0, counts.numberOf(WordKeys.of(0, (long) word << 8)), word == 77 ? 200 : 100);
      }
      counts.add(0, counts.numberOf(WordKeys.of(1, 5)), 30);

      assertThat(counts.unsteered(SteeredWords.NONE, _ -> COMMON_FROM))
          .hasSizeLessThanOrEqualTo(News.MOST_COMMON)
          .startsWith(WordKeys.of(0, 77 << 8), WordKeys.of(1, 5));
    }
  }

  static final class ManyWords {
    private ManyWords() {}

    public static void main(String[] args) {
      countMany(new WordCounts(new OffHeap(Path.of(args[0]), 1 << 20)), 2_000_000);
    }
  }

  /** Each word is in one group, and one in 50 is common. Then all groups but one are cleared. */
  private static void countMany(WordCounts counts, int words) {
    for (long word = 1; word <= words; word++) {
      long[] one = {word};
      for (int i = 0; i < timesOf(word); i++) {
        counts.add((int) (word % GROUPS), one, _ -> ("w" + one[0]).getBytes(UTF_8));
      }
    }
    counts.clear(0);
    counts.clear(1);
    for (long word = 1; word <= words; word++) {
      int expected = word % GROUPS == 2 ? timesOf(word) : 0;
      assertEquals(expected, counts.count(word));
      assertEquals(expected > 1 ? "w" + word : null, counts.name(word));
    }
  }

  private static int timesOf(long word) {
    return word % 50 == 0 ? 40 : 1;
  }

  private static void compareWithPlainSums(WordCounts counts) {
    var random = new Random(1);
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
      List<Long> common = counts.unsteered(list, _ -> COMMON_FROM);
      int mostOutside = 0;
      for (int each = 0; each < WORDS; each++) {
        int slot = list.slotOf(each);
        int sum = Arrays.stream(plain[each]).sum();
        assertThat(slot < 0 ? sum : bySlot[slot]).isEqualTo(sum);
        assertThat(others.contains((long) each)).isEqualTo(slot < 0 && sum > 0);
        assertThat(common.contains((long) each)).isEqualTo(slot < 0 && sum >= COMMON_FROM);
        mostOutside = Math.max(mostOutside, slot < 0 ? sum : 0);
      }
      assertThat(counts.mostOutside(list)[0]).isEqualTo(mostOutside);
      assertThat(counts.name(word)).isIn(null, "w" + word);
    }
  }
}
