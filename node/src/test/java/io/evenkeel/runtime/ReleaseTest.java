package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.FeatureLevel.Supported;
import org.junit.jupiter.api.Test;

class ReleaseTest {
  @Test
  void untilTheLevelHasRisenAllNodesAreNamedByTheirSeries() {
    assertThat(Release.of(new Supported(16, null), 16)).isEqualTo("0.2.x");
    assertThat(Release.of(new Supported(17, null), 16)).isEqualTo("0.3.x");
    assertThat(Release.of(new Supported(17, "0.3.1"), 16)).isEqualTo("0.3.x");
  }

  @Test
  void afterwardsEachIsNamedAsItSays() {
    assertThat(Release.of(new Supported(17, "0.3.1"), 17)).isEqualTo("0.3.1");
  }

  @Test
  void theNewestLevelHasASeries() {
    assertThat(Release.of(new Supported(FeatureLevel.NEWEST, null), 16)).endsWith(".x");
  }
}
