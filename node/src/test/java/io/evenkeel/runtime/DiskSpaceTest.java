package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
  @ParameterizedTest
  @CsvSource({
    "4, 20, AMPLE",
    "3, 20, LOW",
    "1, 20, FULL",
    "40, 1000, AMPLE",
    "15, 1000, LOW",
    "5, 1000, FULL",
    "0, 0, AMPLE"
  })
  void aLargeDiskNeedsNoMoreFreeThanOneOfAHundredGigabytes(
      long free, long size, DiskSpace.Level level) {
    assertThat(new DiskSpace(free << 30, size << 30, Inodes.UNLIMITED).level()).isEqualTo(level);
  }
}
