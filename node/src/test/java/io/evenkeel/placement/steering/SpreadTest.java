package io.evenkeel.placement.steering;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.Spread.Holding;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpreadTest {
  private static final int SERVERS = 7;

  @Test
  void listingsFitUnlessSomeServersAloneMustHoldTooMany() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 500; trial++) {
      List<Holding> groups =
          Stream.generate(
                  () ->
                      new Holding(
                          random.nextInt(100),
                          random.ints(0, SERVERS).distinct().limit(2).boxed().toList()))
              .limit(1 + random.nextInt(10))
              .toList();
      // By Hall's theorem, the best is the worst average over any set of servers.
      int best =
          IntStream.range(1, 1 << SERVERS)
              .map(set -> Math.ceilDiv(confinedTo(set, groups), Integer.bitCount(set)))
              .max()
              .orElseThrow();

      assertThat(Spread.best(groups)).isEqualTo(best);
    }
  }

  private static int confinedTo(int set, List<Holding> groups) {
    return groups.stream()
        .filter(group -> group.members().stream().allMatch(member -> (set >> member & 1) != 0))
        .mapToInt(Holding::listings)
        .sum();
  }
}
