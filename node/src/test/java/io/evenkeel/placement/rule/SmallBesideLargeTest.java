package io.evenkeel.placement.rule;

import static io.evenkeel.placement.rule.Leaders.SERVERS;
import static io.evenkeel.placement.steering.WordTally.TRACKED_WORDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A small index is levelled by its own size, whatever else the servers hold. */
class SmallBesideLargeTest {
  private static final int SMALL = 1;
  private static final int LARGE = 2;

  private final SteeredWords list =
      SteeredWords.NONE.revised(
          LongStream.concat(words(SMALL, 0, TRACKED_WORDS), words(LARGE, 0, TRACKED_WORDS))
              .sorted()
              .toArray(),
          new long[0]);
  private final Leaders leader = new Leaders(Leaders.counts(0));
  private final int[][] counts = new int[SERVERS.length][list.size()];

  SmallBesideLargeTest() {
    for (int[] server : counts) {
      server[SteeredWords.TOTAL] = 205_000;
      words(SMALL, 0, TRACKED_WORDS).forEach(word -> server[list.slotOf(word)] = 40);
      words(LARGE, 0, TRACKED_WORDS).forEach(word -> server[list.slotOf(word)] = 2_000);
      server[list.slotOf(word(SMALL, 0))] = 5_000;
      server[list.slotOf(word(LARGE, 0))] = 200_000;
    }
    float[] means = new float[list.size()];
    IntStream.range(0, means.length).forEach(slot -> means[slot] = counts[0][slot]);
    leader.loads.steer(Means.of(list, means, Set.of()));
  }

  @Test
  void itsRareWordsMayDriftAsFarAsIfItWereAlone() {
    tilt(word(SMALL, 1), 8);

    assertThat(judge().isAllLevel()).isTrue();
  }

  @Test
  void theLargeOnesMayNot() {
    tilt(word(LARGE, 1), 400);

    assertThat(judge().isAllLevel()).isFalse();
  }

  @Test
  void fewOfItsListingsMoveAtOnce() {
    words(SMALL, 1, 300).forEach(word -> tilt(word, 11));
    MoveJudge judge = judge();

    assertThat(words(SMALL, 1, 300).filter(word -> judge.relieve(0, new long[] {word}) != 0))
        .hasSize(16);
  }

  @Test
  void writesToItAloneAreNoBurstOfItsCommonWords() {
    leader.report(0, 0, counts);
    WordChange listing = WordChange.adding(new long[] {word(SMALL, 0)});
    IntStream.range(0, 1_000).forEach(_ -> leader.loads.note(listing));

    assertThat(leader.loads.isInBurst(listing)).isFalse();
  }

  /** Gives server 0 so many of server 1's listings with the word. */
  private void tilt(long word, int listings) {
    counts[0][list.slotOf(word)] += listings;
    counts[1][list.slotOf(word)] -= listings;
  }

  private MoveJudge judge() {
    leader.report(0, 0, counts);
    return new MoveJudge(leader.loads, new MoveJudge.Batch(0, 1, SERVERS, SERVERS, 0, false), 0);
  }

  private static long word(int space, int number) {
    return WordKeys.of(space, 0x9E3779B97F4A7C15L * (number + 1));
  }

  private static LongStream words(int space, int from, int to) {
    return IntStream.range(from, to).mapToLong(number -> word(space, number));
  }
}
