package io.evenkeel.placement.steward;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.placement.report.Questions.Count;
import io.evenkeel.placement.report.Questions.CountGroups;
import io.evenkeel.placement.report.Questions.Counted;
import io.evenkeel.placement.report.Questions.CountsBy;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One word on five servers. */
class StuckWordsTest {
  private static final long WORD = 1;
  private static final SteeredWords LIST =
      SteeredWords.NONE.revised(new long[] {WORD}, new long[0]);
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private final SimWorld world = new SimWorld(1);
  private final List<SimNode> nodes =
      FirstAssignment.example(5, 5, 3, 1).servers().stream()
          .map(each -> world.boot(each.address()))
          .toList();
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(5, 5, 3, 1), nodes.getFirst());
  private final Tree tree = IntStream.range(0, 5).mapToObj(this::counting).toList().getFirst();
  private final StuckWords stuck =
      new StuckWords(
          tree,
          nodes.getFirst(),
          TIMEOUT,
          () -> true,
          new Regrouping(nodes.getFirst(), CompletableFuture::completedFuture, maps::apply));
  private final Drains drains = new Drains(tree, nodes.getFirst(), TIMEOUT, stuck);
  private int[] counts = {};

  @Test
  void aWordWhoseCapOnlyTrailsItsLimitIsNotStuck() {
    counts = new int[] {115, 100, 100, 100, 85};
    stuck.holdUnlessRising(List.of(WORD), state());
    assertThat(stuck.aims()).isEmpty();

    counts = new int[] {128, 100, 100, 100, 72};
    stuck.holdUnlessRising(List.of(WORD), state());
    assertThat(stuck.aims()).containsKey(WORD);
  }

  @Test
  void aDrainStartsAtOnceIfAnyServerCouldLeave() {
    counts = new int[] {115, 100, 100, 100, 85};
    assertThat(mayDrain()).isTrue();
  }

  @Test
  void aSecondDrainAtTheSameMomentWaitsIfTheWordsSpareOnlyOne() {
    counts = new int[] {118, 118, 118, 73, 73};
    assertThat(mayDrain()).isTrue();

    assertThat(drains.mayStart(2, maps.current(), state())).isFalse();
    review();
    assertThat(drains.mayStart(2, maps.current(), state())).isFalse();
  }

  @Test
  void aDrainWaitsForTheMovesThatKeepAWordLevelWithoutItsServer() {
    counts = new int[] {126, 126, 83, 83, 82};
    assertThat(mayDrain()).isFalse();
    review();
    assertThat(mayDrain()).isFalse();
    assertThat(stuck.aims().get(WORD).full()).isEqualTo(120);

    counts = new int[] {119, 119, 88, 87, 87};
    review();
    review();
    assertThat(mayDrain()).isTrue();
  }

  @Test
  void norDoesItStartAtALevelMomentBetweenMoves() {
    counts = new int[] {126, 126, 83, 83, 82};
    assertThat(mayDrain()).isFalse();
    review();

    counts = new int[] {119, 119, 88, 87, 87};
    review();
    assertThat(mayDrain()).isFalse();

    counts = new int[] {122, 122, 86, 85, 85};
    review();
    assertThat(mayDrain()).isFalse();
  }

  @Test
  void aDrainWaitsForAsLongAsTheWordGetsMoreLevel() {
    for (int most = 1_260; most > 1_240; most--) {
      counts = new int[] {most, 1_260, 2_090 - most, 830, 820};
      assertThat(secondsWaitedOf(5)).as("at %d", most).isEqualTo(5);
    }

    counts = new int[] {1_190, 1_190, 970, 830, 820};
    assertThat(secondsWaitedOf(5)).isEqualTo(2);
  }

  @Test
  void aDrainDoesNotGoAheadForLackOfProgress() {
    counts = new int[] {126, 126, 83, 83, 82};
    nodes.getLast().pause();

    assertThat(secondsWaitedOf(300)).isEqualTo(300);
  }

  private int secondsWaitedOf(int most) {
    int seconds = 0;
    for (; seconds < most && !mayDrain(); seconds++) {
      var _ = drains.review(state());
      world.runFor(Duration.ofMillis(1_020));
    }
    return seconds;
  }

  private boolean mayDrain() {
    return drains.mayStart(1, maps.current(), state());
  }

  private void review() {
    assertThat(world.runUntil(drains.review(state())::isDone, Duration.ofSeconds(2))).isTrue();
  }

  private Tree counting(int id) {
    SimNode node = nodes.get(id);
    var own = new Tree(node.self(), maps, node.calls());
    own.register(
        Count.class,
        node,
        count ->
            CompletableFuture.completedFuture(
                counted(
                    count.without().contains(id)
                        ? WordTally.ofLeaving(id, tallyOf(id).max())
                        : tallyOf(id))),
        (one, other) -> counted(one.tally().merge(other.tally())));
    own.register(
        CountGroups.class,
        node,
        _ -> CompletableFuture.completedFuture(new CountsBy(Map.of())),
        (one, _) -> one);
    return own;
  }

  private static Counted counted(WordTally tally) {
    return new Counted(tally, 0, 0, List.of(), List.of(), List.of());
  }

  private WordTally tallyOf(int id) {
    return WordTally.of(id, new int[] {1_000, counts[id]});
  }

  @Test
  void aServerThatReturnsIsNoLoadThatWouldMakeRoomForAWord() {
    counts = new int[] {128, 100, 100, 100, 72};
    stuck.holdUnlessRising(List.of(), state(4));

    stuck.holdUnlessRising(List.of(WORD), state(5));

    assertThat(stuck.aims()).containsKey(WORD);
  }

  private StuckWords.State state() {
    return state(5);
  }

  private StuckWords.State state(int servers) {
    WordTally all =
        IntStream.range(0, servers)
            .mapToObj(this::tallyOf)
            .reduce(WordTally.NONE, WordTally::merge);
    return new StuckWords.State(all, Means.of(LIST, all.means(), Set.of()), true, maps.current());
  }
}
