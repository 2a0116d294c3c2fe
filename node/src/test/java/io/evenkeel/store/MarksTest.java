package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Lineage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An entry whose marks lack an index erases its listings at every member. */
class MarksTest {
  private static final Marks.Counter JOBS = new Marks.Counter(5, 30);
  private static final Marks.Counter OTHER = new Marks.Counter(8, 0);
  private static final Marks MARKS = new Marks(6, List.of(JOBS), 0, 0);

  private static ClusterMap withOnlyTheOther(Lineage lineage) {
    var other = new IndexInfo(OTHER.indexId(), "other", "{}", 1, 0);
    return new ClusterMap(9, List.of(), List.of(), List.of(other), List.of(), lineage);
  }

  @Test
  void anIndexThatAMapMerelyLacksIsKept() {
    ClusterMap map = withOnlyTheOther(Lineage.NONE);

    assertThat(MARKS.hasIndexesOf(map)).isFalse();
    assertThat(MARKS.under(map).counters()).containsExactly(JOBS, OTHER);
    assertThat(MARKS.under(map).hasIndexesOf(map)).isTrue();
  }

  @Test
  void anIndexThatWasDeletedUnderThisReleaseOrAnEarlierOneIsDropped() {
    var recorded = new Lineage(1, List.of(new Lineage.Deleted(JOBS.indexId(), 0)));

    for (ClusterMap map :
        List.of(withOnlyTheOther(recorded), withOnlyTheOther(Lineage.NONE).upgraded())) {
      assertThat(MARKS.under(map).counters()).containsExactly(OTHER);
    }
  }
}
