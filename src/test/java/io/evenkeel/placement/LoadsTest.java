package io.evenkeel.placement;

import static io.evenkeel.placement.Fixtures.SERVERS;
import static io.evenkeel.placement.Fixtures.counts;
import static io.evenkeel.placement.Fixtures.loads;
import static io.evenkeel.placement.Fixtures.means;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class LoadsTest {
  private static final int[] PAIR = {0, 1};
  private static final int[] BOTH_WORDS = {0, 1, 2};
  private static final int[] FIRST_WORD = {0, 1};

  @Test
  void aRareWordsSmallExcessOutweighsACommonWordsLargeOne() {
    Loads loads =
        loads(
            Rule.DEFAULT,
            means(10_000, 5_000, 50),
            counts(10_000, 4_900, 58),
            counts(10_000, 5_100, 42));

    assertThat(loads.place(PAIR, BOTH_WORDS)).isEqualTo(1);
    assertThat(loads.place(PAIR, FIRST_WORD)).isEqualTo(0);
  }

  @Test
  void otherWordsDecideOnlyBetweenWorstLoadsWithinOneListing() {
    Means means = means(10_000, 64, 64, 64);
    int[] words = {0, 1, 2, 3};
    int[] highInAll = counts(10_000, 74, 74, 74);

    Loads tied = loads(Rule.DEFAULT, means, highInAll, counts(10_000, 75, 60, 60));
    Loads apart =
        loads(
            Rule.DEFAULT,
            means(10_000, 640, 640, 640),
            counts(10_000, 740, 740, 740),
            counts(10_000, 761, 600, 600));

    assertThat(tied.place(PAIR, words)).isEqualTo(1);
    assertThat(apart.place(PAIR, words)).isEqualTo(0);
  }

  @Test
  void aBurstOnOldViewsIsSpreadOnlyWithTheHerdingWeight() {
    assertThat(burst(Naive.RULE)).containsExactly(30, 0, 0);
    assertThat(burst(Rule.DEFAULT)[0]).isBetween(10, 14);
  }

  private static int[] burst(Rule rule) {
    Loads loads =
        loads(
            rule, means(10_000, 100), counts(9_990, 90), counts(10_005, 105), counts(10_005, 105));
    int[] placed = new int[3];
    for (int i = 0; i < 30; i++) {
      placed[loads.place(SERVERS, FIRST_WORD)]++;
    }
    return placed;
  }

  @Test
  void aChoiceOutlastsOneReportAndNotTwo() {
    Loads loads = loads(Rule.DEFAULT, means(1_000, 100), counts(1_000, 100), counts(1_000, 100));
    assertThat(loads.place(PAIR, FIRST_WORD)).isEqualTo(0);

    loads.report(0, counts(1_000, 100));
    assertThat(loads.view(0).estimate).containsExactly(1_001, 101);
    loads.report(0, counts(1_001, 101));
    assertThat(loads.view(0).estimate).containsExactly(1_001, 101);
  }

  @Test
  void rareWordsAreStillSteeredWhenABulkLoadHasOutrunTheMeans() {
    Loads loads =
        loads(Rule.DEFAULT, means(1_000, 900, 4), counts(1_000, 900, 4), counts(1_000, 900, 4));
    loads.report(0, counts(2_000, 1_790, 28));
    loads.report(1, counts(2_000, 1_810, 2));

    assertThat(loads.place(PAIR, BOTH_WORDS)).isEqualTo(1);
  }

  @Test
  void viewsFollowTheirWordsThroughAChangeOfList() {
    Loads loads =
        loads(Rule.DEFAULT, means(1_000, 50, 100), counts(1_000, 40, 120), counts(1_000, 60, 80));
    var list = new SteeredWords(new long[] {SteeredWords.EVERY_LISTING, 2, 7});

    loads.steer(new Means(list, new float[] {1_000, 100, 33}, Set.of()));

    assertThat(loads.view(0).estimate).containsExactly(1_000, 120, 33);
    assertThat(loads.place(PAIR, list.slotsOf(new long[] {1, 2}))).isEqualTo(1);
  }
}
