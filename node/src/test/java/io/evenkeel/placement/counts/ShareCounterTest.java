package io.evenkeel.placement.counts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Redefinition;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counting through writes, moves, redefinitions and changes of the map. */
class ShareCounterTest extends CountingServer {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void countsEqualWhatSearchesSeeThroughEditsDeletesMovesAndResets(long seed) {
    random = new SplittableRandom(seed);
    play(4_000);
    assertExact();
    assertThat(counter.counts().count(SteeredWords.EVERY_LISTING)).isPositive();
  }

  @ParameterizedTest(name = "seed {0}, {1}")
  @CsvSource({"1, SWITCHED", "2, SWITCHED", "3, CANCELLED", "4, CANCELLED"})
  void twoEditionsAreCountedSideBySideThoughTheirIndexesStandAtOtherPositions(
      long seed, Redefinition.Outcome outcome) {
    random = new SplittableRandom(seed);
    String begun = Editions.begin(Schema.parse(DEFINITION), StrictJson.newObject(), 2, 0, 17);
    maps.apply(new Command.UpdateIndex(indexId(), 1, begun));
    play(1_000);
    String both = Editions.countNext(Schema.parse(begun), 1);
    maps.apply(new Command.UpdateIndex(indexId(), 2, both));
    play(3_000);
    assertExact();

    var end = new Redefinition.End(outcome, 0, 0, "");
    maps.apply(new Command.UpdateIndex(indexId(), 3, Editions.end(Schema.parse(both), end, 4)));
    play(1_000);
    assertExact();
    Schema dropped =
        Schema.parse(both).counted().get(outcome == Redefinition.Outcome.SWITCHED ? 0 : 1);
    assertThat(counter.counts().count(dropped.keyOf("k=all"))).isZero();
  }

  private void play(int steps) {
    for (int step = 0; step < steps; step++) {
      int group = random.nextInt(GROUPS);
      switch (random.nextInt(200)) {
        case 0 -> replaceWhole(group);
        case 1, 2, 3, 4, 5, 6 -> runFor(random.nextInt(4)); // Leaves a recount part done.
        case 9, 10, 11 -> index(editions().get(step % editions().size()));
        case 12, 13, 14 -> world.runFor(Duration.ofMillis(50));
        case 7, 8 -> publish(group);
        default -> commit(group);
      }
    }
  }

  @Test
  void aCountNamesTheWordsThatWereNotAskedForAndMayBeOverTheirLimits() {
    Tree tree = answeringTree();
    for (int count = 1; count <= 42; count++) {
      assertThat(requireNonNull(report(tree).answer()).overlooked()).isEmpty();
      commit(0, count, new Change(null, listing(indexId(), count)));
    }

    assertThat(requireNonNull(report(tree).answer()).overlooked())
        .containsExactly(Schema.parse(DEFINITION).keyOf("w1"));
  }

  @Test
  void aDeletedIndexLeavesNoCounts() {
    IntStream.range(0, 100).forEach(_ -> commit(0));
    assertExact();

    maps.apply(new Command.DeleteIndex(indexId()));
    store.groups.forEach(TreeMap::clear);

    assertExact();
  }

  @Test
  void theOldCopyOfAGroupThatReplacedThisServerIsNotCounted() {
    IntStream.range(0, 100).forEach(_ -> commit(0));
    assertExact();
    assertThat(counter.counts().count(SteeredWords.EVERY_LISTING)).isPositive();

    Group group = maps.current().group(0);
    List<Replica> others = group.inSync().stream().filter(r -> r.server() != self).toList();
    List<Integer> staying = others.stream().map(Replica::server).toList();
    maps.apply(new Command.ChangeGroup(0, group.epoch(), staying.getFirst(), others, false));
    maps.apply(new Command.SetMembers(0, group.members(), staying));
    world.runFor(Duration.ofSeconds(1));

    assertThat(counter.counts().count(SteeredWords.EVERY_LISTING)).isZero();

    // It becomes a member again, and replays the log in which its listings went elsewhere.
    Group left = maps.current().group(0);
    maps.apply(
        new Command.DropOwner(0, left.epoch(), left.generation(), self, maps.current().version()));
    maps.apply(new Command.SetMembers(0, staying, group.members()));
    world.runFor(Duration.ofSeconds(1));
    assertThat(maps.current().group(0).members()).contains(self);
    assertThat(maps.current().group(0).owners()).doesNotContain(self);
    for (Listing old : List.copyOf(store.groups.get(0).values())) {
      var moved = new Change(old, old.withOwner(Owner.of(self + 1)));
      commit(0, ++store.positions[0], moved);
    }
    world.runFor(Duration.ofSeconds(1));

    assertThat(counter.counts().count(SteeredWords.EVERY_LISTING)).isZero();
  }

  @Test
  void aReportGetsNoCountsThatANewMapHasJustEmptied() {
    IntStream.range(0, 100).forEach(_ -> commit(0));
    assertExact();
    Tree tree = answeringTree();
    assertThat(report(tree).missing()).doesNotContain(self);

    // The question overtakes the news of a switch, and the new edition has nothing to count yet.
    toldOfMaps = false;

    String begun = Editions.begin(Schema.parse(DEFINITION), StrictJson.newObject(), 2, 0, 17);
    var end = new Redefinition.End(Redefinition.Outcome.SWITCHED, 0, 0, "");
    maps.apply(new Command.UpdateIndex(indexId(), 1, begun));
    maps.apply(new Command.UpdateIndex(indexId(), 2, Editions.end(Schema.parse(begun), end, 3)));

    assertThat(report(tree).missing()).contains(self);
    assertExact();
    assertThat(report(tree).missing()).doesNotContain(self);
  }

  private void runFor(int events) {
    int[] left = {events};
    world.runUntil(() -> left[0]-- <= 0, Duration.ofMillis(1));
  }

  /** As a copy from a peer does, with a position that may have gone back. */
  private void replaceWhole(int group) {
    IntStream.range(0, 50).forEach(_ -> change(group));
    store.positions[group] = random.nextInt(1_000);
    held.values().forEach(each -> each.positions().remove(group));
    loop.execute(() -> counter.recount(group));
  }
}
