package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.wire.Hashes;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TieBreakTest {
  @Test
  void theFirstPageOfTiesComesFromEveryGroupAlike() {
    int[] byGroup = new int[12];
    IntStream.range(0, 30_000)
        .mapToObj(number -> Hashes.of("job-" + number))
        .sorted(Comparator.comparingLong(Hashes::tieBreak))
        .limit(600)
        .forEach(hash -> byGroup[Ranges.equal(byGroup.length).groupOf(hash)]++);

    // 50 each are expected, with a standard deviation of 7.
    assertThat(IntStream.of(byGroup)).allSatisfy(count -> assertThat(count).isBetween(29, 71));
  }
}
