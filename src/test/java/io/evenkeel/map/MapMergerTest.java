package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Maps of a cluster that was made by a release which recorded no deletions. */
class MapMergerTest {
  private static final IndexInfo FIRST = new IndexInfo(5, "jobs", "{}", 1, 1_000);
  private static final IndexInfo SECOND = new IndexInfo(20, "jobs", "{}", 1, 2_000);

  private static ClusterMap upgraded(long version, IndexInfo... indexes) {
    ClusterMap example = Layout.example(3, 2, 3, 1);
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
  void anIndexThatWasMadeAfterTheBackupWasRestoredIsKept() {
    var made = new IndexInfo(15, "other", "{}", 1, 3_000);
    ClusterMap backup = upgraded(10);
    var restored =
        new ClusterMap(
            16, backup.servers(), backup.groups(), List.of(made), List.of(), backup.lineage());

    assertThat(MapMerger.merge(restored, upgraded(30, SECOND)).indexes())
        .containsExactly(made, SECOND);
  }

  @Test
  @KnownBug("restored-map-loses-pins")
  void aPinThatWasMadeAfterTheBackupOutlivesARestoredMapThatRanAhead() {
    ClusterMap backup = upgraded(10);
    var kept =
        new ClusterMap(
            11, backup.servers(), backup.groups(), List.of(), List.of("nurse"), backup.lineage());

    assertThat(MapMerger.merge(backup.withVersion(12), kept).pinnedWords()).contains("nurse");
  }
}
