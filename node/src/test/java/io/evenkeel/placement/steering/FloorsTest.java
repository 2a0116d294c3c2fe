package io.evenkeel.placement.steering;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.schema.WordKeys;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FloorsTest {
  private static final int LARGE = 3;
  private static final int SMALL = 90;

  @Test
  void aLargeIndexsWordsDoNotCrowdOutASmallOnes() {
    long[] words =
        LongStream.concat(
                LongStream.of(SteeredWords.EVERY_LISTING),
                LongStream.concat(keys(LARGE, 6_000), keys(SMALL, 10)))
            .toArray();
    // The large index's words have 1,001 to 7,000 listings, and the small one's 40 each.
    int[] counts =
        IntStream.range(0, words.length).map(slot -> slot <= 6_000 ? 1_000 + slot : 40).toArray();
    WordTally tally = WordTally.of(0, counts);

    Floors floors = Floors.of(new SteeredWords(words), tally.means());

    assertThat(tally.tracked(words, Set.of()))
        .isEqualTo(IntStream.range(1_001, words.length).toArray());
    assertThat(floors.trackedFrom(WordKeys.of(LARGE, -1))).isEqualTo(2_001);
    assertThat(floors.trackedFrom(WordKeys.of(SMALL, -1))).isEqualTo(Means.FLOOR);
  }

  private static LongStream keys(int space, int count) {
    return LongStream.range(0, count).map(word -> WordKeys.of(space, word << 40));
  }
}
