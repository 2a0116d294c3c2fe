package io.evenkeel.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.ApiException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HoldupTest {
  private final Holdup holdup = new Holdup();
  private long nowNanos;

  /** Whether a snapshot gives up at any of so many failures, each that long after the last. */
  private boolean givesUp(int failures, Duration apart) {
    boolean hopeless = false;
    for (int i = 0; i < failures; i++) {
      nowNanos += apart.toNanos();
      hopeless |= Taking.isHopeless(ApiException.unanswered("no leader"), holdup.failed(nowNanos));
    }
    return hopeless;
  }

  @Test
  void aGroupThatTakesLongToUploadOutlastsTwoRestartsOfItsLeader() {
    for (int restart = 0; restart < 2; restart++) {
      assertThat(givesUp(1, Duration.ofMinutes(20))).isFalse();
      assertThat(givesUp(60, Duration.ofSeconds(1))).isFalse();
    }
  }

  @Test
  void aJobThatFinishesNoPartGivesUpHoweverLongItsTriesAre() {
    assertThat(givesUp(301, Duration.ofSeconds(1))).isFalse();
    assertThat(givesUp(1, Duration.ofSeconds(1))).isTrue();
    holdup.end();
    assertThat(givesUp(21, Duration.ofHours(1))).isFalse();
    assertThat(givesUp(1, Duration.ofHours(1))).isTrue();
  }
}
