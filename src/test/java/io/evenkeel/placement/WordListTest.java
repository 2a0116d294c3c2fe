package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One server stands for the cluster. Word n starts with a count of 250 - n / 50. */
class WordListTest {
  private static final int WORDS = 10_000;
  private static final long RARE = 50_000;

  private final WordCounts counts = new WordCounts();
  private final WordList list = new WordList(SteeredWords.NONE);
  private SteeredWords steered = SteeredWords.NONE;
  private Set<Long> pinned = Set.of();
  private long now;

  WordListTest() {
    add(SteeredWords.EVERY_LISTING, 100_000);
    LongStream.rangeClosed(1, WORDS).forEach(word -> add(word, 250 - (int) word / 50));
    census(0, 100_000);
    census(0, 0);
    census(0, 0);
  }

  @Test
  void theCommonestWordsAndThoseCloseBehindAreSteered() {
    assertThat(LongStream.rangeClosed(1, 8_900)).allMatch(word -> steered.slotOf(word) > 0);
    assertThat(LongStream.rangeClosed(9_600, WORDS)).allMatch(word -> steered.slotOf(word) < 0);
  }

  @Test
  void trackingDependsOnRankAndTheFloorAlone() {
    add(RARE, 32);
    add(RARE + 1, 31);
    pinned = Set.of(RARE, RARE + 1);
    census(0, 0);

    long[] words = steered.hashes();
    int[] tracked = Tally.of(0, counts.counts(words)).tracked(words, pinned, Means.FLOOR);

    assertThat(steered.slotOf(RARE + 1)).isPositive();
    assertThat(tracked).hasSize(5_001).contains(steered.slotOf(1), steered.slotOf(RARE));
  }

  @Test
  void aRiserIsSteeredWithinTwoCensusesAndRetiresWhenItFades() {
    census(3, 100);
    census(3, 100);
    assertThat(steered.slotOf(RARE)).isPositive();

    for (int second = 0; second < 130; second++) {
      census(0, 100);
    }
    assertThat(steered.slotOf(RARE)).isNegative();
  }

  @Test
  void aRiserThatKeepsGrowingStaysSteered() {
    census(3, 100);
    for (int second = 0; second < 100; second++) {
      census(second % 2, 100);
      assertThat(steered.slotOf(RARE)).isPositive();
    }
  }

  @Test
  void aWordWhoseListingsAreDeletedRetiresAndAnUnpinnedOneToo() {
    pinned = Set.of(RARE);
    census(0, 0);
    while (counts.count(1) > 0) {
      counts.remove(0, 1);
    }
    pinned = Set.of();
    census(0, 0);

    assertThat(Arrays.stream(steered.hashes())).doesNotContain(1L, RARE);
  }

  private void add(long word, int times) {
    for (int i = 0; i < times; i++) {
      counts.add(0, new long[] {word}, _ -> new byte[0]);
    }
  }

  /** A second in which the rare word was in some of the writes. */
  private void census(int sightings, int writes) {
    add(RARE, sightings);
    var written = Sketch.open();
    if (steered.slotOf(RARE) < 0) {
      written.update(RARE, sightings);
    }
    WordList.Question asked = list.question(pinned);
    Sketch nominees =
        asked.nominateFrom() > 0
            ? counts.nominees(asked.nominateFrom(), asked.words())
            : Sketch.EMPTY;
    var news = new News(writes, writes, Sketch.of(written), nominees);
    now += Duration.ofSeconds(1).toNanos();
    steered =
        list.update(asked, Tally.of(0, counts.counts(asked.words())), news, pinned, now).words();
  }
}
