package io.evenkeel.query.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.evenkeel.wire.Hashes;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctTest {
  private static final int MOST = 8192;

  private static AggPartial.Distinct of(int from, int to) {
    return AggPartial.Distinct.of(
        IntStream.range(from, to).mapToLong(i -> Hashes.of("value" + i)).toArray(), MOST);
  }

  @Test
  void overlappingSetsAreCountedExactlyWhileTheyAreSmall() {
    assertThat(of(0, 5000).plus(of(3000, MOST - 1)).count()).isEqualTo(MOST - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {MOST, 30_000, 500_000})
  void aLargeSetIsEstimatedTheSameHoweverItIsSplit(int size) {
    long whole = of(0, size).count();

    assertThat(whole).isCloseTo(size, withinPercentage(4));
    assertThat(of(0, size / 2).plus(of(size / 3, size)).count()).isEqualTo(whole);
  }
}
