package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangesTest {
  @Test
  void aRangesRelaysJoinedFarApartAndFewServersRelayForTwoRanges() {
    for (int size : new int[] {97, 100, 257, 300, 301, 2_000}) {
      ClusterMap map = Layout.example(size, 1, 2, 1);
      Ranges ranges = Ranges.of(map);
      List<Integer> all = new ArrayList<>();
      for (int range = 0; range <= ranges.containing(size - 1); range++) {
        List<Integer> relays = ranges.relays(map, range, new Address("router", 1));
        List<Integer> few = relays.stream().limit(Ranges.RELAYS).sorted().toList();

        assertThat(relays).doesNotHaveDuplicates().hasSizeGreaterThanOrEqualTo(ranges.width());
        assertThat(few.getLast() - few.getFirst()).isGreaterThan(size / 2);
        assertThat(few).doesNotContain(0);
        all.addAll(few);
      }
      assertThat(all.size() - all.stream().distinct().count()).isLessThan(Ranges.RELAYS);
    }
  }
}
