package io.evenkeel.runtime;

import static io.evenkeel.runtime.HedgePolicy.Decision.FAIL_OVER;
import static io.evenkeel.runtime.HedgePolicy.Decision.HEDGE;
import static io.evenkeel.runtime.HedgePolicy.Decision.OVERDUE;
import static io.evenkeel.runtime.HedgePolicy.Decision.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.HedgeBudget.Funds;
import io.evenkeel.runtime.HedgePolicy.Allowance;
import io.evenkeel.runtime.HedgePolicy.Kind;
import io.evenkeel.runtime.HedgePolicy.Pending;
import org.junit.jupiter.api.Test;

/** Times are in arbitrary units. With a usual time of 10, the allowances are 19 and 30. */
class HedgePolicyTest {
  private final HedgePolicy policy =
      new HedgePolicy(new Allowance(4, 1.5), new Allowance(10, 2), 200, 750);
  private long nowNanos;

  @Test
  void onlySpareCpuPaysForAnEarlyHedge() {
    assertThat(policy.decide(search(18), PeerState.HEALTHY, Funds.SPARE)).isEqualTo(WAIT);
    assertThat(policy.decide(search(19), PeerState.HEALTHY, Funds.SPARE)).isEqualTo(HEDGE);
    assertThat(policy.decide(search(29), PeerState.HEALTHY, Funds.SAVED)).isEqualTo(WAIT);
    assertThat(policy.decide(search(30), PeerState.HEALTHY, Funds.SAVED)).isEqualTo(HEDGE);
  }

  @Test
  void theReserveIsForRequestsThatMayNeverBeAnswered() {
    assertThat(policy.decide(search(30), PeerState.SLOW, Funds.RESERVE)).isEqualTo(OVERDUE);
    assertThat(policy.decide(search(120), PeerState.SLOW, Funds.RESERVE)).isEqualTo(HEDGE);
    assertThat(policy.decide(search(30), PeerState.SUSPECT, Funds.RESERVE)).isEqualTo(HEDGE);
  }

  @Test
  void aFailureIsGotRoundWithNoFunds() {
    assertThat(policy.decide(search(30), PeerState.DOWN, Funds.NONE)).isEqualTo(HEDGE);
    assertThat(policy.decide(search(5), PeerState.LOST, Funds.NONE)).isEqualTo(FAIL_OVER);
    assertThat(policy.avoids(PeerState.SLOW, 220, 10, Funds.NONE)).isFalse();
    assertThat(policy.avoids(PeerState.SLOW, 221, 10, Funds.NONE)).isTrue();
  }

  @Test
  void aRelayIsWaitedForWhileItRepliesAndNotOnceItHasStalled() {
    var replying = new Pending(Kind.RELAY, 2, 300, 5, 10, true, false, false);
    var quiet = new Pending(Kind.RELAY, 2, 8, 8, HedgePolicy.NO_USUAL, false, false, false);

    assertThat(policy.decide(replying, PeerState.HEALTHY, Funds.SPARE)).isEqualTo(WAIT);
    assertThat(policy.decide(quiet, PeerState.HEALTHY, Funds.SPARE)).isEqualTo(WAIT);
    assertThat(policy.decide(quiet, PeerState.SUSPECT, Funds.SPARE)).isEqualTo(HEDGE);
  }

  @Test
  void inAnOverloadPeersThatAnswerPingsGetNoReserveAndRelaysNoSpare() {
    var search = new Pending(Kind.SEARCH, 1, 900, 900, 10, true, true, true);
    var relay = new Pending(Kind.RELAY, 2, 900, 900, 10, true, true, true);

    assertThat(policy.decide(search, PeerState.SLOW, Funds.RESERVE)).isEqualTo(OVERDUE);
    assertThat(policy.decide(relay, PeerState.SLOW, Funds.SAVED)).isEqualTo(OVERDUE);
  }

  @Test
  void spareCpuCannotBeSavedUpForAnOverload() {
    var budget = new HedgeBudget(() -> nowNanos);
    budget.setSlack(1);
    for (int frame = 0; frame < 1_000; frame++, nowNanos += 10_000_000) {
      budget.earn(12);
    }

    int early = 0;
    for (; budget.funds() == Funds.SPARE; early++) {
      budget.spend(1);
    }

    assertThat(early).as("a quarter of the work of 0.1 s").isBetween(25, 35);
    budget.setSlack(0);
    nowNanos += 60_000_000_000L;
    budget.earn(1_000);
    assertThat(budget.funds()).isEqualTo(Funds.SAVED);
  }

  private static Pending search(long age) {
    return new Pending(Kind.SEARCH, 1, age, age, 10, false, false, false);
  }
}
