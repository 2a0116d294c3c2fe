package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A load turns most credit into higher caps. Nothing else may, since deletes would then wait. */
class TrendTest {
  private final Servers servers = new Servers(1, counts(), counts(), counts());

  /** One common word, and four that are about to be listed. */
  private static int[] counts() {
    return new int[] {0, 1_000, 23, 23, 23, 23};
  }

  @Test
  void aLoadTakesCredit() {
    assertThat(creditLeftAfter(50, 1)).isLessThan(0.5);
  }

  @Test
  void wordsThatJoinTheListAreNoLoad() {
    assertThat(creditLeftAfter(1, 2, 3, 4, 5)).isEqualTo(1);
  }

  @Test
  void norIsAServerThatReturns() {
    servers.settle();
    servers.restart(2);
    servers.all.get(2).exact = false;
    servers.open(0);
    servers.settle();
    Ledger ledger = servers.ledgers.getFirst();
    int before = ledger.credit[ledger.list.slotOf(1)];

    servers.all.get(2).exact = true;

    for (int step = 0; step < 100; step++) {
      servers.world.runFor(Duration.ofMillis(100));
      assertThat(ledger.credit[ledger.list.slotOf(1)]).isGreaterThan(before / 2);
    }
  }

  /** The least part of the common word's credit that is left, once each server gains so many. */
  private double creditLeftAfter(int listings, long... words) {
    servers.settle();
    Ledger ledger = servers.ledgers.getFirst();
    int before = ledger.credit[ledger.list.slotOf(1)];
    for (int i = 0; i < 3 * listings; i++) {
      servers.count(i % 3, Claim.gaining(words));
    }
    int least = before;
    for (int step = 0; step < 100; step++) {
      servers.world.runFor(Duration.ofMillis(100));
      least = Math.min(least, ledger.credit[ledger.list.slotOf(1)]);
    }
    assertThat(ledger.list.hashes()).contains(words);
    return (double) least / before;
  }
}
