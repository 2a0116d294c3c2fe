package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Maps of a cluster that was made by a release which recorded no deletions. */
class MapMergerTest {
  private static final IndexInfo FIRST = new IndexInfo(5, "jobs", "{}", 1, 1_000);
  private static final IndexInfo SECOND = new IndexInfo(20, "jobs", "{}", 1, 2_000);

  private static ClusterMap upgraded(long version, IndexInfo... indexes) {
    ClusterMap example = FirstAssignment.example(3, 2, 3, 1);
    return new ClusterMap(version, example.servers(), example.groups(), List.of(indexes), List.of())
        .upgraded();
  }

  @Test
  void anIndexThatTheEarlierReleaseDeletedDoesNotReturnWithABackup() {
    ClusterMap backup = upgraded(10, FIRST);
    ClusterMap kept = upgraded(30, SECOND);

    for (ClusterMap merged :
        List.of(MapMerger.merge(backup, kept), MapMerger.merge(kept, backup))) {
      assertThat(merged.indexes()).containsExactly(SECOND);
      assertThat(List.of(backup, kept)).allMatch(each -> MapMerger.covers(merged, each));
    }
  }

  @Test
  void aGroupThatWentOnWholeUnderALostSplitGoesOnInBothHalves() {
    var start = MapState.Snapshot.of(upgraded(10));
    var split = new MapState(3, start);
    split.apply(List.of(new Command.WantGroups(4), new Command.Split(0, 1)));
    var whole = new MapState(3, start);
    List<Replica> pair = whole.map().group(0).inSync().subList(1, 3);
    whole.apply(List.of(new Command.ChangeGroup(0, 1, pair.getFirst().server(), pair, false)));

    assertThat(MapMerger.covers(whole.map(), split.map())).isFalse();
    for (ClusterMap merged :
        List.of(
            MapMerger.merge(split.map(), whole.map()), MapMerger.merge(whole.map(), split.map()))) {
      assertThat(List.of(merged.group(0), merged.group(2)))
          .allMatch(half -> half.inSync().equals(pair) && half.epoch() == 3);
      assertThat(List.of(split.map(), whole.map()))
          .allMatch(each -> MapMerger.covers(merged, each));
    }
    assertThat(MapMerger.covers(split.map(), whole.map())).isFalse();
  }

  @Test
  void anIndexThatWasMadeAfterTheBackupWasRestoredIsKept() {
    var made = new IndexInfo(15, "other", "{}", 1, 3_000);
    ClusterMap backup = upgraded(10);
    var restored =
        new ClusterMap(
            16, backup.servers(), backup.groups(), List.of(made), List.of(), backup.lineage());

    assertThat(MapMerger.merge(restored, upgraded(30, SECOND)).indexes())
        .containsExactly(made, SECOND);
  }

  private static ClusterMap after(ClusterMap map, Command command) {
    var state = new MapState(3, MapState.Snapshot.of(map));
    state.apply(List.of(command));
    return state.map();
  }

  @Test
  void aPinThatWasMadeAfterTheBackupOutlivesARestoredMapThatRanAhead() {
    ClusterMap backup = after(upgraded(9), new Command.ChangePins(List.of("cook"), List.of()));
    ClusterMap kept = after(backup, new Command.ChangePins(List.of("nurse"), List.of("cook")));
    ClusterMap restored = backup.withVersion(12);

    assertThat(MapMerger.covers(restored, kept)).isFalse();
    assertThat(MapMerger.fingerprint(restored)).isNotEqualTo(MapMerger.fingerprint(kept));
    for (ClusterMap merged :
        List.of(MapMerger.merge(restored, kept), MapMerger.merge(kept, restored))) {
      assertThat(merged.pinnedWords()).containsExactly("nurse");
      assertThat(List.of(restored, kept)).allMatch(each -> MapMerger.covers(merged, each));
    }
  }

  @Test
  void everyPartOfTheMapOutlivesAStaleMapWithAHigherVersion() throws Exception {
    ClusterMap stale = upgraded(9).withVersion(1_000);
    ClusterMap changed = upgraded(9);
    for (Command command :
        List.of(
            changed.raising(16),
            new Command.SetEntry("template", null, "{}"),
            FirstAssignment.exampleServer(3),
            new Command.WantGroups(4),
            new Command.Split(0, 1),
            new Command.CreateIndex("jobs", "{}", 1, 1),
            new Command.ChangePins(List.of("cook"), List.of()))) {
      changed = after(changed, command);
    }
    for (var part : ClusterMap.class.getRecordComponents()) {
      assertThat(part.getAccessor().invoke(changed))
          .as("a command above must change the map's %s", part.getName())
          .isNotEqualTo(part.getAccessor().invoke(stale));
    }

    assertThat(List.of(MapMerger.merge(stale, changed), MapMerger.merge(changed, stale)))
        .containsOnly(changed.withVersion(1_000));
    ClusterMap removed = after(changed, new Command.SetEntry("template", "{}", null));
    assertThat(MapMerger.covers(changed.withVersion(1_000), removed)).isFalse();
  }

  @Test
  void aNewerRegistryDoesNotLowerTheFeatureLevel() {
    ClusterMap backup = after(upgraded(9), upgraded(9).raising(16));
    ClusterMap raised = after(backup, backup.raising(17));
    ClusterMap restored = after(backup.withVersion(50), new Command.SetEntry("a", null, "b"));

    assertThat(List.of(MapMerger.merge(restored, raised), MapMerger.merge(raised, restored)))
        .allMatch(merged -> merged.featureLevel() == 17 && merged.registry().containsKey("a"));
  }

  @Test
  void soDoesOneThatAnEarlierReleaseMadeAndDidNotDate() {
    ClusterMap backup = upgraded(9);
    ClusterMap kept =
        after(backup, new Command.PinWords(List.of("nurse"), List.of())).withDatedPins();
    ClusterMap restored = after(backup, new Command.DatePins()).withVersion(12);

    assertThat(MapMerger.covers(restored, kept)).isFalse();
    assertThat(List.of(MapMerger.merge(restored, kept), MapMerger.merge(kept, restored)))
        .allSatisfy(merged -> assertThat(merged.pinnedWords()).containsExactly("nurse"));
  }

  @Test
  void aServerThatMissedAnUndatedPinDoesNotUndoIt() {
    ClusterMap kept = upgraded(9).withDatedPins();
    ClusterMap pinned = after(upgraded(9), new Command.PinWords(List.of("nurse"), List.of()));
    ClusterMap map = after(pinned, new Command.DatePins());

    assertThat(List.of(kept, pinned.withDatedPins())).allMatch(each -> MapMerger.covers(map, each));
    assertThat(MapMerger.merge(map, kept).pinnedWords()).containsExactly("nurse");
    assertThat(after(map, new Command.DatePins())).isEqualTo(map);
  }

  @Test
  void aPinInAnEarlierLogReplaysToWhatItsCheckpointsHold() {
    ClusterMap replayed = after(upgraded(9), new Command.PinWords(List.of("cook"), List.of()));

    assertThat(replayed.pinnedWords()).containsExactly("cook");
    assertThat(replayed.lineage()).isEqualTo(upgraded(9).lineage());
  }

  @Test
  void twoClustersWithoutAFoundingAreToldApartByTheirIndexes() {
    ClusterMap real = upgraded(25, FIRST);
    ClusterMap trial = upgraded(30, SECOND);

    assertThat(MapMerger.conflict(real, trial)).contains("another cluster");
    assertThat(MapMerger.conflict(trial, real)).contains("another cluster");
    assertThat(MapMerger.covers(after(real, new Command.DeleteIndex(FIRST.id())), real)).isTrue();
  }
}
