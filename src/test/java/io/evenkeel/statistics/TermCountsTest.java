package io.evenkeel.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Edition;
import io.evenkeel.index.SmallIndex;
import io.evenkeel.index.segment.LiveSegment;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermCountsTest {
  private static final Edition EDITION = new Edition(1, 0);

  @Test
  void theStatisticsDoNotDependOnWhichServerHoldsWhat() {
    TermCounts together = count("night nurse", "nurse nurse école", "zoo driver");
    TermCounts apart =
        count("zoo driver").plus(count("night nurse")).plus(count("nurse nurse école"));

    assertThat(published(apart).version()).isEqualTo(published(together).version());
    var statistics = new Statistics(published(apart));
    assertThat(statistics.docFreq("title", "nurse")).isEqualTo(2);
    assertThat(statistics.docCount("title")).isEqualTo(3);
    assertThat(statistics.sumTotalTermFreq("title")).isEqualTo(7);
  }

  @Test
  void termsBelowTheCutShareOneValue() {
    var statistics = new Statistics(published(count("a b c", "a b", "a").commonest(1)));

    assertThat(statistics.terms("title")).containsExactly("a");
    assertThat(statistics.docFreq("title", "b")).isEqualTo(statistics.docFreq("title", "unseen"));
  }

  @Test
  void deadSlotsAreNotCountedWhetherOrNotTheyHaveBeenFoldedAway() {
    List<LiveSegment> deltas = SmallIndex.ofTitles("night nurse", "nurse nurse zoo", "day nurse");
    long expected = published(count("night nurse", "day nurse")).version();
    for (List<LiveSegment> segments : List.of(deltas, SmallIndex.folded(deltas))) {
      LiveSegment all = segments.getFirst();
      List<LiveSegment> fewer = List.of(all.without(slot -> all.segment().seqNo(slot) == 1));
      assertThat(published(TermCounts.of(fewer)).version()).isEqualTo(expected);
      assertThat(published(TermCounts.of(SmallIndex.folded(fewer))).version()).isEqualTo(expected);
    }
  }

  private static Published published(TermCounts counts) {
    return Published.of(EDITION, counts, 0);
  }

  private static TermCounts count(String... titles) {
    return TermCounts.of(SmallIndex.ofTitles(titles));
  }
}
