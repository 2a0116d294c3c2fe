package io.evenkeel.map;

import static io.evenkeel.map.MapChanges.UNSIGNED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two maps that have both gone on from one. */
class ForkedMapsTest {
  private static final MapChanges NEAR = new MapChanges(1);
  private static final MapChanges FAR = new MapChanges(-1);
  private static final ClusterMap START = MapChanges.startAt(17);
  private static final ClusterMap BASE = NEAR.create(START, "a", "{}");

  /** Neither covers the other, and a coordinator that is told to merge them changes nothing. */
  private static void assertConflict(ClusterMap one, ClusterMap other) {
    for (List<ClusterMap> pair : List.of(List.of(one, other), List.of(other, one))) {
      ClusterMap map = pair.getFirst().withVersion(10_000);
      assertThat(MapMerger.covers(map, pair.getLast())).isFalse();
      assertThat(MapMerger.conflict(map, pair.getLast())).contains("forked");
      var state = new MapState(3, MapState.Snapshot.of(map));
      assertThat(state.apply(List.of(new Command.Merge(pair.getLast()))).outcomes())
          .allMatch(Outcome.Rejected.class::isInstance);
      assertThat(state.map()).isEqualTo(map);
    }
  }

  private static void assertTakenWhole(ClusterMap heir, ClusterMap ancestor) {
    ClusterMap climbed = ancestor.withVersion(heir.version() + 1);
    assertThat(MapMerger.conflict(climbed, heir)).isNull();
    assertThat(MapMerger.covers(climbed, heir)).isFalse();
    assertThat(MapMerger.fingerprint(climbed)).isNotEqualTo(MapMerger.fingerprint(heir));
    assertThat(List.of(MapMerger.merge(climbed, heir), MapMerger.merge(heir, climbed)))
        .containsOnly(heir.withVersion(climbed.version()))
        .allMatch(each -> MapMerger.covers(each, heir) && MapMerger.covers(each, climbed));
  }

  @Test
  void aFieldThatTheyGaveDifferentTypesIsAConflict() {
    assertConflict(
        NEAR.grow(BASE, "pay", "keyword"), FAR.grow(FAR.grow(BASE, "pay", "long"), "zip", "long"));
  }

  @Test
  void soAreManyRemovalsOnOneSideAndOneEntryOnTheOther() {
    ClusterMap busy = START;
    for (int i = 0; i < 300; i++) {
      busy = NEAR.set(NEAR.set(busy, "job-" + i, "running"), "job-" + i, null);
    }

    assertConflict(busy, FAR.set(START, "template", "1"));
  }

  @Test
  void soIsEachSidesFirstIndexOfAnAlias() {
    String shared = "{\"jobs\": {}}";

    assertConflict(
        NEAR.create(START, "b", shared), FAR.create(FAR.set(START, "template", "1"), "c", shared));
  }

  @Test
  void soAreAliasesSettingsAndPinsThatBothChanged() {
    assertConflict(NEAR.alias(BASE, "near"), FAR.alias(BASE, "far"));
    assertConflict(
        NEAR.configure(BASE, "max_result_window", 7),
        FAR.after(BASE, new Command.ChangePins(List.of("cook"), List.of())));
  }

  @Test
  void soIsTheDeletionOfAnIndexThatTheOtherSideUses() {
    assertConflict(
        NEAR.after(BASE, new Command.DeleteIndex(BASE.indexes().getFirst().id())),
        FAR.grow(BASE, "pay", "long"));
  }

  @Test
  void soAreTwoClustersWithoutAFoundingOnceBothHaveChanged() {
    assertThat(START.lineage().founding()).isZero();

    assertConflict(NEAR.create(START, "a", "{}"), FAR.create(START.withVersion(50), "b", "{}"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evictionsForkTheMapOnlyWhileACoordinatorIsMissing(boolean missing) {
    var sides = new ArrayList<ClusterMap>();
    for (int side = 0; side < 2; side++) {
      Group group = BASE.group(0);
      List<Replica> left = group.inSync().subList(side, side + 2);
      var eviction =
          new Command.ChangeGroup(0, group.epoch(), left.getFirst().server(), left, false);
      var state = new MapState(3, MapState.Snapshot.of(BASE));
      var _ = state.apply(List.of(eviction, new Command.Sign(side + 1, missing)));
      sides.add(state.map());
    }

    if (missing) {
      assertConflict(sides.getFirst(), sides.getLast());
    } else {
      assertThat(sides).allMatch(each -> each.registry().equals(BASE.registry()));
    }
  }

  @Test
  void aMapIsTakenWholeOverEachOfItsAncestorsOfAnyLevel() {
    var random = new Random(1);
    ClusterMap first = FirstAssignment.example(3, 2, 3, 1);
    var maps = new ArrayList<>(List.of(UNSIGNED.create(first, "a", "{}")));
    for (int i = 0; i < 300; i++) {
      ClusterMap last = maps.getLast();
      var leader = last.featureLevel() < 17 ? UNSIGNED : new MapChanges(1 + i / 7);
      maps.add(
          i == 50 || i == 100
              ? leader.after(last, last.raising(last.featureLevel() + 1))
              : switch (random.nextInt(4)) {
                case 0 -> leader.set(last, "key-" + random.nextInt(5), "v" + i);
                case 1 -> leader.alias(last, "alias-" + i);
                case 2 -> leader.grow(last, "field" + i, "long");
                default -> leader.after(last, new Command.ChangePins(List.of("w" + i), List.of()));
              });
    }

    for (int heir = 101; heir < maps.size(); heir += 33) {
      for (ClusterMap ancestor : maps.subList(0, heir)) {
        assertTakenWhole(maps.get(heir), ancestor);
      }
    }
  }

  @Test
  void aSideThatStayedAtLevel16AndChangedLaterIsNoAncestor() {
    ClusterMap base = UNSIGNED.create(MapChanges.startAt(16), "a", "{}");
    ClusterMap raised = NEAR.set(UNSIGNED.after(base, base.raising(17)), "near", "1");

    assertConflict(raised, UNSIGNED.set(base, "far", "1"));
    assertConflict(raised, UNSIGNED.grow(base, "pay", "long"));
    assertConflict(raised, UNSIGNED.create(base, "b", "{}"));
  }

  @Test
  void theHistoryIsBoundedAndWhatItHasForgottenIsAConflict() {
    ClusterMap map = BASE;
    ClusterMap recent = BASE;
    for (int leader = 2; leader < 2_000; leader++) {
      map = new MapChanges(leader * 0x9e3779b97f4a7c15L).set(map, "key", "v" + leader);
      recent = leader == 1_000 ? map : recent;
    }

    assertThat(map.registry().toString().length()).isLessThan(20_000);
    assertTakenWhole(map, recent);
    assertConflict(map, BASE);
  }

  @Test
  void aLostServersMapIsAForkIfItKnowsAnythingMore() {
    ClusterMap lost = NEAR.after(BASE, new Command.DeclareLost(0));
    ClusterMap further = FAR.set(BASE, "far", "1");
    ClusterMap returned = FAR.set(FAR.after(lost, rejoining(0)), "far", "1");

    assertThat(MapMerger.disowns(lost, further, "server-0")).isTrue();
    assertThat(MapMerger.isFork(lost, further, "server-1")).isFalse();
    assertThat(MapMerger.isFork(lost, BASE.withVersion(1_000), "server-0")).isFalse();
    assertThat(MapMerger.isFork(lost, returned, "server-0")).isFalse();
  }

  private static Command rejoining(int server) {
    Command.RegisterServer first = FirstAssignment.exampleServer(server);
    return new Command.RegisterServer(
        first.name(), first.address(), first.machine(), first.zone(), first.bootId() + 1);
  }
}
