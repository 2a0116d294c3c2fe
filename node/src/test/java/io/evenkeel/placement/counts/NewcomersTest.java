package io.evenkeel.placement.counts;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.SteeredWords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewcomersTest {
  @ParameterizedTest
  @ValueSource(ints = {36, 288, 500, 2_000, 10_000})
  void theRootsSampleDoesNotGrowWithTheCluster(int servers) {
    assertThat(sampledInASecond(servers, 200_000)).isBetween(250L, 1_000L);
  }

  @Test
  void aFirstLoadIsNotSampled() {
    assertThat(sampledInASecond(288, 200)).isZero();
  }

  @Test
  void aBusyServerStillLooksForTrendingWords() {
    var newcomers = new Newcomers(0, () -> SteeredWords.NONE);
    for (int write = 0; write < 1_000; write++) {
      newcomers.written(new long[] {7}, 6);
    }

    assertThat(newcomers.take(10_000).writes()).isPositive();
  }

  /** Each server has so many listings, and takes 20 writes. */
  private static long sampledInASecond(int servers, int listings) {
    long sampled = 0;
    for (int server = 0; server < servers; server++) {
      var newcomers = new Newcomers(server, () -> SteeredWords.NONE);
      for (int write = 0; write < 20; write++) {
        newcomers.written(new long[] {7}, servers);
      }
      sampled += newcomers.take(listings).writes();
    }
    return sampled;
  }
}
