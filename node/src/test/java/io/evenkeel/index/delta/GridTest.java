package io.evenkeel.index.delta;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.Slots;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GridTest {
  @Test
  void keepsEveryPointOfAnyBoxAndFewOthersOfASmallOne() {
    var random = new SplittableRandom(1);
    long[] points = random.longs(5000).toArray();
    var grid = new Grid();
    IntStream.range(0, points.length).forEach(slot -> grid.add(slot, new long[] {points[slot]}));

    for (int box = 0; box < 2000; box++) {
      long centre = points[random.nextInt(points.length)];
      int reach = random.nextInt(Integer.MAX_VALUE) >> random.nextInt(16);
      int south = Math.clamp((centre >> 32) - reach, Integer.MIN_VALUE, Integer.MAX_VALUE);
      int north = Math.clamp((centre >> 32) + reach, Integer.MIN_VALUE, Integer.MAX_VALUE);
      Slots near = Slots.range(0, points.length);

      grid.near(south, north, (int) centre - reach, (int) centre + reach, near, near);

      assertThat(
              IntStream.range(0, points.length)
                  .filter(slot -> points[slot] >> 32 >= south && points[slot] >> 32 <= north)
                  .filter(slot -> Math.abs((int) (points[slot] - centre)) <= reach)
                  .map(near::has))
          .containsOnly(1);
      assertThat(near.count()).isLessThanOrEqualTo(reach < 1 << 23 ? 20 : points.length);
    }
  }
}
