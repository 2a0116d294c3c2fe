package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangesTest {
  @Test
  void theRangesTileTheHashesAfterAnyNumberOfSplits() {
    for (int founded : List.of(1, 3, 24)) {
      for (int count = founded; count <= 17 * founded; count++) {
        var ranges = new Ranges(founded, count);
        long next = 0;
        for (int group :
            IntStream.range(0, count)
                .boxed()
                .sorted(Comparator.comparing(ranges::firstHash, Long::compareUnsigned))
                .toList()) {
          assertThat(ranges.firstHash(group)).isEqualTo(next);
          assertThat(ranges.groupOf(next)).isEqualTo(group);
          assertThat(ranges.groupOf(ranges.lastHash(group))).isEqualTo(group);
          next = ranges.lastHash(group) + 1;
        }
        assertThat(next).isZero();
      }
    }
  }

  @Test
  void aSplitGivesTheUpperHalfToTheNextFreeId() {
    for (int count = 5; count < 90; count++) {
      var before = new Ranges(5, count);
      var after = new Ranges(5, count + 1);
      int group = before.nextToSplit();
      assertThat(before.childOf(group, before.depth(group))).isEqualTo(count);
      assertThat(after.parentOf(count)).isEqualTo(group).isEqualTo(before.ancestorOf(count));
      assertThat(after.firstDepth(count)).isEqualTo(before.depth(group) + 1);
      assertThat(after.firstHash(group)).isEqualTo(before.firstHash(group));
      assertThat(after.firstHash(count)).isEqualTo(after.lastHash(group) + 1);
      assertThat(after.lastHash(count)).isEqualTo(before.lastHash(group));
    }
  }

  @Test
  void copiesThatAreBehindOrAheadCoverARangeOnlyIfNoPartIsMissing() {
    var ranges = new Ranges(2, 4);
    assertThat(cover(ranges, 2, Map.of(0, 0))).containsExactly(0);
    assertThat(cover(ranges, 2, Map.of(0, 1))).isEmpty();
    assertThat(cover(ranges, 2, Map.of(2, 2, 6, 3, 14, 3))).containsExactly(2, 6, 14);
    assertThat(cover(ranges, 2, Map.of(2, 2, 6, 3))).isEmpty();
  }

  @Test
  void splitsInOneBatchTakeTheirTurnsUpToTheFirstThatIsMissing() {
    var state = new MapState(3, MapState.Snapshot.of(FirstAssignment.example(3, 4, 3, 1)));
    long version = state.map().version();

    state.apply(
        List.of(
            new Command.Split(3, 1),
            new Command.Split(1, 1),
            new Command.Split(0, 1),
            new Command.WantGroups(8)));

    assertThat(state.map().ranges()).isEqualTo(new Ranges(4, 6));
    assertThat(state.map().version()).isEqualTo(version + 1);
  }

  private static List<Integer> cover(Ranges ranges, int group, Map<Integer, Integer> depths) {
    return ranges.cover(group, id -> depths.containsKey(id) ? (Integer) id : null, depths::get);
  }
}
