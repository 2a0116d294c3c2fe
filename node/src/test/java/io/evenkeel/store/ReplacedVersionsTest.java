package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplacedVersionsTest {
  private final ReplacedVersions versions = new ReplacedVersions(35_000);

  private void keep(long seqNo, int bytes) {
    versions.keep(new Listing(1, 0, "a", new byte[bytes], 1, false, seqNo, 1, 1, Owner.of(0)));
  }

  private LongStream kept() {
    return LongStream.range(0, 10).filter(seqNo -> versions.find(1, "a", 1, seqNo) != null);
  }

  @Test
  void theOldestMakeRoom() {
    LongStream.range(0, 10).forEach(seqNo -> keep(seqNo, 10_000));
    assertThat(kept()).containsExactly(7L, 8L, 9L);
  }

  @Test
  void oneThatCouldNeverFitPushesOutNoOther() {
    keep(0, 10_000);
    keep(1, 40_000);
    assertThat(kept()).containsExactly(0L);
  }
}
