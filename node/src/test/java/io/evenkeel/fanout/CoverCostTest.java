package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.evenkeel.index.Share;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoverCostTest {
  @Test
  void itFallsOnlyOnLargeServersAndNeverToNothing() {
    assertThat(CoverCost.serving(0)).isEqualTo(CoverCost.USUAL);
    assertThat(CoverCost.serving(200_000)).isEqualTo(CoverCost.USUAL);
    assertThat(CoverCost.serving(1_400_000).ofOneShare()).isCloseTo(0.2f, within(0.005f));
    assertThat(CoverCost.serving(Long.MAX_VALUE).ofOneShare()).isEqualTo(0.15f);
  }

  @Test
  void aRequestPaysForOnePassForEachOwner() {
    var shares = List.of(new Share(1, 0), new Share(2, 0), new Share(1, 7), new Share(2, 7));

    assertThat(CoverCost.USUAL.workOf(0, shares)).isCloseTo(1.5, within(1e-6));
    assertThat(CoverCost.USUAL.workOf(3, shares)).isCloseTo(1.0, within(1e-6));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 16})
  void askersLearnItFromTheServers(int relays) {
    var rig = new FanOutRig(1, 36, relays);
    rig.coverCost = CoverCost.serving(1_400_000);
    for (int i = 0; i < 5; i++) {
      var _ = rig.search(10, Duration.ofSeconds(1));
      rig.world.runFor(Duration.ofMillis(20));
    }

    assertThat(rig.cheap.load().coverCost()).isEqualTo(rig.coverCost);
  }
}
