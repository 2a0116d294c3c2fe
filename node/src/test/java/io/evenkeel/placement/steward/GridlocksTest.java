package io.evenkeel.placement.steward;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.Waivers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GridlocksTest {
  private static final int SEARCHED = 0;
  private static final int NEXT_EDITION = 1;

  private final Gridlocks gridlocks = new Gridlocks();
  private long nowNanos;

  @Test
  void anUnevenNextEditionHoldsUpNoWriteUntilItIsNearlyLevel() {
    assertThat(see(NEXT_EDITION, 400, 3_500).forWrites()).containsExactly(NEXT_EDITION);
    assertThat(see(NEXT_EDITION, 5, 3_500).forWrites()).containsExactly(NEXT_EDITION);
    assertThat(see(NEXT_EDITION, 3, 3_500)).isEqualTo(Waivers.NONE);
  }

  @Test
  void searchedWordsKeepTheirCapsWhileMovesHelpOrWritesFlow() {
    for (int second = 1; second < 20; second++) {
      assertThat(see(SEARCHED, 4_000, 1_000L * second)).isEqualTo(Waivers.NONE);
    }
    for (long words = 4_000; words > 0; words = words * 7 / 10) {
      assertThat(see(SEARCHED, words, 20_000)).isEqualTo(Waivers.NONE);
    }
  }

  @Test
  void onlyMovesMayPassTheCapsOfSearchedWordsThatStandStill() {
    for (int second = 0; second < 3; second++) {
      assertThat(see(SEARCHED, 400, 3_500)).isEqualTo(Waivers.NONE);
    }

    Waivers waivers = see(SEARCHED, 390, 3_500);
    assertThat(waivers).isEqualTo(new Waivers(List.of(SEARCHED), List.of()));
    assertThat(waivers.suspendPromise()).isTrue();
  }

  private Waivers see(int space, long words, long listings) {
    nowNanos += 1_000_000_000;
    return gridlocks.see(Map.of(space, words), listings, each -> each == NEXT_EDITION, nowNanos);
  }
}
