package io.evenkeel.placement;

import static io.evenkeel.placement.Fixtures.SERVERS;
import static io.evenkeel.placement.Fixtures.counts;
import static io.evenkeel.placement.Fixtures.loads;
import static io.evenkeel.placement.Fixtures.means;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.GroupMover.Planned;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GroupMoverTest {
  private static final Means MEANS = means(10_000, 100, 100);
  private static final int[] LEVEL = counts(10_000, 100, 100);

  private record Item(int owner, long idHash, long[] words) implements Movable {}

  private final List<Item> shelf = new ArrayList<>();
  private int cursor;
  private int reads;
  private long now;

  @Test
  void aLevelGroupIsNotRead() {
    stock(0, 100, 1);
    var mover =
        new GroupMover(loads(Rule.DEFAULT, MEANS, counts(10_100, 112, 90), LEVEL, LEVEL), 0);

    assertThat(level(mover)).isEmpty();
    assertThat(reads).isZero();
  }

  @Test
  void aHotWordLeavesForTheMemberWithLeastOfItAndThisLeaderDoesOnlyItsPart() {
    stock(0, 20, 2);
    stock(0, 40, 1);
    Loads loads =
        loads(Rule.DEFAULT, MEANS, counts(10_000, 140, 100), LEVEL, counts(10_000, 60, 100));

    List<Planned<Item>> batch = level(new GroupMover(loads, 0));

    assertThat(batch).hasSizeBetween(1, 4);
    assertThat(batch).allMatch(move -> move.target() == 2 && move.listing().words()[0] == 1);
  }

  @Test
  void aMoveThatWouldMakeAnotherWordWorseIsNotMade() {
    stock(0, 40, 1, 2);
    int[] fullOfSecond = counts(10_000, 90, 135);
    var mover =
        new GroupMover(
            loads(Rule.DEFAULT, MEANS, counts(10_000, 130, 70), fullOfSecond, fullOfSecond), 0);

    assertThat(level(mover)).isEmpty();
  }

  @Test
  void anExcessThatNoMoveCuresIsSearchedForLessAndLessOften() {
    stock(0, 50, 2);
    var mover = new GroupMover(withFirstWordAt(120), 0);

    assertThat(gapsBetweenPasses(mover, 2_000))
        .containsExactly(1, 10, 20, 40, 80, 160, 320, 600, 600);
  }

  @Test
  void anExcessNearThePromiseIsSearchedForEveryTwentySeconds() {
    stock(0, 50, 2);
    var mover = new GroupMover(withFirstWordAt(130), 0);

    assertThat(gapsBetweenPasses(mover, 100)).containsExactly(1, 10, 20, 20, 20, 20);
  }

  @Test
  void aRisingLoadEndsARestAtOnce() {
    stock(0, 50, 2);
    Loads loads = withFirstWordAt(118);
    var mover = new GroupMover(loads, 0);
    gapsBetweenPasses(mover, 100);
    int before = reads;

    loads.report(0, allTracked(119));
    level(mover);
    assertThat(reads).isEqualTo(before);

    loads.report(0, allTracked(121));
    level(mover);
    assertThat(reads).isEqualTo(before + shelf.size());
  }

  @Test
  void oneBatchRelievesHotWordsWithFewOfAServersListings() {
    stock(0, 500, 1);
    Means means = means(12_000, 5_000);
    Loads loads =
        loads(
            Rule.DEFAULT,
            means,
            counts(12_000, 9_000),
            counts(12_000, 3_000),
            counts(12_000, 3_000));

    assertThat(level(new GroupMover(loads, 0))).hasSize(12_000 / 600);
  }

  @Test
  void anEmptyServerFillsAtABoundedRate() {
    stock(0, 1_000, 1);
    var mover =
        new GroupMover(
            loads(
                Rule.DEFAULT,
                means(10_000, 10_000),
                counts(10_000, 10_000),
                counts(10_000, 10_000),
                counts(0, 0)),
            0);

    assertThat(level(mover)).hasSize(30).allMatch(move -> move.target() == 2);
  }

  @Test
  void aLostServersListingsLeaveFasterThanADrainingOnesAndNoOthersMove() {
    stock(1, 100, 1);
    stock(7, 1_000, 1);
    var mover = new GroupMover(loads(Rule.DEFAULT, MEANS), 0);

    var drained = mover.evacuate(List.of(7), false, _ -> 2, this::next, tick());
    var rescued = mover.evacuate(List.of(7), true, _ -> 2, this::next, tick());

    assertThat(drained).hasSize(100).allMatch(move -> move.listing().owner() == 7);
    assertThat(rescued).hasSize(200).doesNotContainAnyElementsOf(drained);
  }

  @Test
  void fillingWaitsForItsTurn() {
    stock(0, 1_000, 1);
    var mover = new GroupMover(withTotals(10_000, 10_000, 0), 0);

    mover.heed(true, Handovers.NONE);
    assertThat(level(mover)).isEmpty();
    assertThat(reads).isZero();

    mover.heed(false, Handovers.NONE);
    assertThat(level(mover)).hasSize(30);
  }

  @Test
  void aHotWordAndACrowdedServerDoNotYield() {
    stock(0, 1_000, 1);
    int[] few = counts(12_000, 3_000);
    var hot =
        new GroupMover(
            loads(Rule.DEFAULT, means(12_000, 5_000), counts(12_000, 9_000), few, few), 0);
    var crowded = new GroupMover(withTotals(12_000, 9_000, 9_000), now);
    List.of(hot, crowded).forEach(mover -> mover.heed(true, Handovers.NONE));

    assertThat(hot.isUrgent(SERVERS, 0)).isTrue();
    assertThat(crowded.isUrgent(SERVERS, 0)).isFalse();
    assertThat(crowded.level(SERVERS, List::of, this::next, tick())).hasSize(30);
    assertThat(hot.level(SERVERS, List::of, this::next, now)).hasSize(20);
  }

  @Test
  void totalsAreLeftToTheHandoversThatWillLevelThemUnlessAServerGrows() {
    stock(0, 1_000, 1);
    var waiting = new GroupMover(withTotals(12_000, 12_000, 2_000), 0);
    var growing = new GroupMover(withTotals(14_000, 12_000, 2_000), 0);
    List.of(waiting, growing).forEach(mover -> mover.heed(false, new Handovers(true, 0.8f)));

    assertThat(level(waiting)).isEmpty();
    assertThat(level(growing)).isNotEmpty();

    waiting.heed(false, Handovers.NONE);
    assertThat(level(waiting)).isNotEmpty();
  }

  @Test
  void aWordIsNotHotJustBecauseEmptyServersHaveLoweredItsMean() {
    stock(0, 100, 1);
    int[] empty = counts(0, 0);
    Means means = means(10_000, 1_000);
    var usual = new GroupMover(loads(Rule.DEFAULT, means, counts(12_500, 1_420), empty, empty), 0);
    var hot = new GroupMover(loads(Rule.DEFAULT, means, counts(12_500, 1_600), empty, empty), 0);
    List.of(usual, hot).forEach(mover -> mover.heed(false, new Handovers(true, 0.8f)));

    assertThat(level(usual)).isEmpty();
    assertThat(hot.isUrgent(SERVERS, 0)).isTrue();
  }

  /** The mean is 10,000, and every listing has the one word. */
  private static Loads withTotals(int first, int second, int third) {
    return loads(
        Rule.DEFAULT,
        means(10_000, 10_000),
        counts(first, first),
        counts(second, second),
        counts(third, third));
  }

  private List<Planned<Item>> level(GroupMover mover) {
    return mover.level(SERVERS, List::of, this::next, tick());
  }

  /** All 5,000 words have a mean of 100, so that moves start at 1.15x. */
  private static Loads withFirstWordAt(int count) {
    int[] level = allTracked(100);
    float[] means = new float[level.length];
    IntStream.range(0, level.length).forEach(slot -> means[slot] = level[slot]);
    return loads(Rule.DEFAULT, means(means), allTracked(count), level, level);
  }

  private static int[] allTracked(int firstWord) {
    int[] counts = new int[1 + Tally.TRACKED_WORDS];
    Arrays.fill(counts, 100);
    counts[SteeredWords.TOTAL] = 10_000;
    counts[1] = firstWord;
    return counts;
  }

  /** Plans once a second, finds nothing, and returns the seconds from each pass to the next. */
  private List<Integer> gapsBetweenPasses(GroupMover mover, int seconds) {
    var passes = new ArrayList<Integer>();
    for (int second = 0; second < seconds; second++) {
      int before = reads;
      assertThat(level(mover)).isEmpty();
      if (reads > before) {
        passes.add(second);
      }
    }
    return IntStream.range(1, passes.size())
        .mapToObj(i -> passes.get(i) - passes.get(i - 1))
        .toList();
  }

  private long tick() {
    now += Duration.ofSeconds(1).toNanos();
    return now;
  }

  private void stock(int owner, int count, long... words) {
    for (int i = 0; i < count; i++) {
      shelf.add(new Item(owner, shelf.size(), words));
    }
  }

  private @Nullable Item next() {
    if (cursor == shelf.size()) {
      cursor = 0;
      return null;
    }
    reads++;
    return shelf.get(cursor++);
  }
}
