package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReturningServerTest {
  private static final long[] WORD = {1};

  private final Servers servers =
      new Servers(1, new int[] {0, 200}, new int[] {0, 200}, new int[] {0, 200});

  @Test
  void whileItCountsItsWordsItNeitherHoldsTheBankUpNorLowersTheCaps() {
    servers.settle();
    servers.restart(2);
    Servers.Server returned = servers.all.get(2);
    returned.exact = false;
    servers.open(0);
    servers.settle();

    assertThat(servers.bank.lapse()).isNull();
    assertThat(servers.ledgers.get(0).meets(WORD[0])).isTrue();
    assertThat(returned.teller.isFunded()).isFalse();

    returned.exact = true;
    assertThat(servers.world.runUntil(returned.teller::isFunded, Duration.ofSeconds(4))).isTrue();
    assertThat(returned.ledger.claim(Claim.gaining(WORD))).isEmpty();
    assertThat(returned.ledger.claim(Claim.losing(WORD))).isEmpty();
  }
}
