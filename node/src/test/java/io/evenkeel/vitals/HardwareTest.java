package io.evenkeel.vitals;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HardwareTest {
  @Test
  void hugePagesOfFilesAndOfTheHeapCountTogether() {
    String smaps =
        """
        5580a000-7ffd3000 ---p 00000000 00:00 0    [rollup]
        Rss:                8192 kB
        Pss:                7000 kB
        AnonHugePages:      2048 kB
        ShmemPmdMapped:        0 kB
        FilePmdMapped:      4096 kB
        """;

    assertThat(Hardware.of(256, smaps.lines().toList())).isEqualTo(new Hardware(256, 0.75));
  }

  @Test
  void thisProcessKnowsItsVectors() {
    assertThat(Hardware.lately().vectorBits()).isIn(128, 256, 512);
  }
}
