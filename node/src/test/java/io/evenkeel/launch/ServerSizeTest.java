package io.evenkeel.launch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServerSizeTest {
  @Test
  void theHeapGrowsWithTheCoresUpToASixteenthOfTheMemory() {
    assertThat(ServerSize.options(1, 128L << 30)).containsExactly("-XX:ParallelGCThreads=2");
    assertThat(ServerSize.options(32, 128L << 30))
        .containsExactly("-Xmx4736m", "-XX:ParallelGCThreads=8");
    assertThat(ServerSize.options(32, 32L << 30)).contains("-Xmx2048m");
    assertThat(ServerSize.options(32, 4L << 30)).containsExactly("-XX:ParallelGCThreads=8");
  }

  @Test
  void aSmallLimitKeepsMostOfItsMemoryForTheRest() {
    assertThat(ServerSize.options(4, 1536L << 20)).contains("-Xmx512m");
    assertThat(ServerSize.options(4, 300L << 20)).contains("-Xmx256m");
  }
}
