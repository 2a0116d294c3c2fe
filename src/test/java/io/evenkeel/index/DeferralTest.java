package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeferralTest {
  private static final long SECOND = 1_000_000_000;

  private final Deferral deferral = new Deferral(0);

  @Test
  void theStandbyIndexWaitsForAFewWritesAndAFewSecondsOnly() {
    deferral.published(Deferred.NEITHER, 0);
    deferral.searched(false, SECOND);
    deferral.published(Deferred.STANDBY, SECOND);

    assertThat(deferral.allowed(10, 5 * SECOND)).isEqualTo(Deferred.STANDBY);
    assertThat(deferral.allowed(0, 5 * SECOND)).isEqualTo(Deferred.NEITHER);
    assertThat(deferral.allowed(200, 5 * SECOND)).isEqualTo(Deferred.NEITHER);
    assertThat(deferral.allowed(10, 6 * SECOND)).isEqualTo(Deferred.NEITHER);
  }

  @Test
  void afterACoverTheStandbyIndexIsKeptFreshForTenSeconds() {
    deferral.searched(true, 0);
    deferral.published(Deferred.NEITHER, 8 * SECOND);

    assertThat(deferral.allowed(10, 9 * SECOND)).isEqualTo(Deferred.NEITHER);
    assertThat(deferral.allowed(10, 10 * SECOND)).isEqualTo(Deferred.STANDBY);
  }
}
