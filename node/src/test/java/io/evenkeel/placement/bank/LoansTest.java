package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.SteeredWords;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Room that is lent and room that is claimed, for words that are not listed. */
class LoansTest {
  private static final int CAP = 10;

  private final int[] byWord = new int[3];
  private final Ledger ledger =
      new Ledger(
          new Ledger.Counts() {
            @Override
            public int count(long word) {
              return byWord[(int) word];
            }

            @Override
            public int[] counts(SteeredWords list) {
              return new int[list.size()];
            }

            @Override
            public int[] mostOutside(SteeredWords list) {
              return new int[ledger.unlistedCaps.length];
            }
          });

  private static Claim gain(long word) {
    return Claim.gaining(new long[] {word});
  }

  @BeforeEach
  void lendSix() {
    Arrays.fill(ledger.unlistedCaps, CAP);
    ledger.hasTerms = true;
    assertThat(ledger.loans().lend(1).allowance().gains(-1, 1)).isEqualTo(6);
  }

  @Test
  void aWriteThatTookLentRoomRecallsTheLoansThoughAnotherHadClaimedItsVersion() {
    Claim others = gain(2);
    assertThat(ledger.claim(others)).isEmpty();
    byWord[1] = 5;
    ledger.written(gain(1), 0, 0);
    ledger.landed(others, 0, 0);
    ledger.loans().check();

    assertThat(ledger.loans().takeDue()).isTrue();
  }

  @Test
  void heldRoomBarsOnlyItsOwnWordAndIsAllGivenBack() {
    Claim claim = gain(1);
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 4; i++) {
        assertThat(ledger.claimIfRoomFor(claim.gained(), 1)).isEqualTo(1);
      }
      var _ = ledger.mostUnlisted();
      assertThat(ledger.meets(1)).isFalse();
      assertThat(ledger.meets(2)).isTrue();
      for (int i = 0; i < 4; i++) {
        ledger.cancel(claim);
      }
    }
  }
}
