package io.evenkeel.placement.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final Claim GAIN = Claim.gaining(new long[] {1});
  private static final Claim LOSS = new Claim(new long[0], new long[] {1});

  /** The census finds no fault with a word under that limit, so nothing else would free a write. */
  @Test
  void aServerMayGainUpToTheLimitOfTheExactMean() {
    Servers servers = withCounts(42, 41, 41, 40, 36, 0);
    int granted = 0;
    for (int round = 0; round < 10; round++) {
      servers.census(0);
      granted += servers.claimAll(0, GAIN);
    }

    assertThat(42 + granted).isEqualTo(Deal.capAt(200 / 6.0)).isEqualTo(43);
  }

  /** A server that is just back has none of the word, and the others' mean is a third too high. */
  @Test
  void aServerWhoseStakeCameTooLateTakesNoRoomFromThatDeal() {
    var servers =
        new Servers(new int[] {0, 100}, new int[] {0, 100}, new int[] {0, 100}, new int[2]);
    servers.round++;
    Stake others = servers.stake(0, 0).merge(servers.stake(1, 0)).merge(servers.stake(2, 0));
    servers.stake(3, 0);

    servers.ledgers.get(3).take(servers.deal(others, 3), servers.list);

    assertThat(servers.claimAll(3, GAIN)).isZero();
    servers.census(0);
    assertThat(servers.claimAll(3, GAIN)).isBetween(1, Deal.capAt(75));
  }

  @Test
  void listingsThatAreGoneButStillCountedLowerOnlyTheirOwnIndexsSums() {
    var words = new SteeredWords(new long[] {SteeredWords.EVERY_LISTING, 1, 2, WordKeys.of(1, 1)});
    var stake =
        new Stake(
            1,
            new long[] {90, 50, 2, 40},
            new long[4],
            new int[4],
            new int[4],
            new byte[4],
            new int[0],
            0,
            0,
            List.of());

    assertThat(stake.without(words, new int[] {3, 0}).leastSums()).containsExactly(90, 47, 0, 40);
  }

  @Test
  void aServerGainsNothingBeforeItsFirstDeal() {
    assertThat(withCounts(0, 0, 0).claimAll(0, GAIN)).isZero();
  }

  @Test
  void claimsThatPileAWordOnOneServerStopAtItsLimit() {
    Servers servers = withCounts(100, 100, 100);

    assertThat(claimedInTenRounds(servers, 0, GAIN)).isBetween(26, 29);
    assertThat(servers.ledgers.get(0).claim(GAIN)).containsExactly(1L);
    assertThat(servers.claimAll(1, GAIN)).isPositive();
  }

  @Test
  void deletesThatSpareOneServerStopBeforeTheMeanLeavesItAbove() {
    int lost = claimedInTenRounds(withCounts(100, 100, 100), 1, LOSS);

    assertThat(100 / ((300 - lost) / 3.0)).isBetween(1.22, Deal.LIMIT);
  }

  @Test
  void underTheFloorAWordMayGainUpToItsCapAndLoseAny() {
    Servers servers = withCounts(30, 30, 0);
    servers.census(0);

    assertThat(servers.claimAll(0, GAIN)).isEqualTo(11);
    assertThat(servers.claimAll(1, LOSS)).isEqualTo(1_000);
  }

  @Test
  void anUntrackedWordThatAFailureLeftOverItsCapCanBeMovedButNotAdded() {
    Servers servers = withCounts(44, 26, 25);
    servers.census(0);

    assertThat(servers.claimAll(1, GAIN)).isZero();
    assertThat(servers.ledgers.get(1).claimForMove(GAIN)).isEmpty();
  }

  @Test
  void roomThatWasDealtBeforeAFailureEndedIsNotUsedAfterIt() {
    Servers servers = withCounts(100, 100, 100);
    servers.census(0);
    servers.ledgers.get(0).revoke();
    assertThat(servers.claimAll(0, GAIN) + servers.claimAll(0, LOSS)).isZero();

    servers.census(0);
    assertThat(servers.claimAll(0, LOSS)).isPositive();
  }

  @Test
  void overItsLimitAWordStopsOnlyTheGainsThereAndTheLossesThatLowerItsMean() {
    Servers servers = withCounts(160, 100, 100);
    servers.census(0);
    servers.census(0); // The first left it some of the credit that it had before it was listed.

    assertThat(servers.ledgers.get(0).claim(GAIN)).containsExactly(1L);
    assertThat(servers.ledgers.get(1).claim(LOSS)).containsExactly(Needs.toLose(1));
    assertThat(servers.claimAll(1, GAIN)).isPositive();
  }

  @Test
  void aWordThatIsNotSteeredHasTheCapOfTheFloor() {
    Servers servers = withCounts(3, 0, 0);
    servers.list = SteeredWords.NONE;

    assertThat(claimedInTenRounds(servers, 0, GAIN)).isEqualTo(38);
  }

  @Test
  void aDeletedIndexLeavesNoRoomToTheNextInItsSpace() {
    Servers servers = withCounts(700, 700, 700);
    servers.census(0);
    servers.counts[0][1] = 0;
    servers.ledgers.get(0).clearSpace(0);

    assertThat(servers.claimAll(0, GAIN)).isEqualTo(41);
  }

  @Test
  void aWordThatNoMoveCanLevelIsHeldToTheCapOfItsAim() {
    Servers servers = withCounts(200, 100, 0);
    servers.aims = Map.of(1L, new Aim(Aim.NOBODY, 212, true));
    servers.census(0);

    assertThat(servers.claimAll(0, GAIN)).isEqualTo(12);
    assertThat(servers.claimAll(1, LOSS)).isEqualTo(1_000);
  }

  @Test
  void aCreditTooSmallToGoRoundGoesToTheServerThatAsked() {
    Servers servers = withCounts(14, 51, 52, 54);
    servers.census(0);
    servers.ledgers.forEach(Ledger::revoke);

    assertThat(claimedInTenRounds(servers, 3, LOSS)).isEqualTo(3);
  }

  @Test
  void aRefusalNamesEveryWordInItsWay() {
    var servers = new Servers(new int[] {0, 41, 3, 41}, new int[4], new int[4]);
    servers.census(0);

    assertThat(servers.ledgers.get(0).claim(Claim.gaining(new long[] {1, 2, 3})))
        .containsExactly(1L, 3L);
  }

  @Test
  void censusesWhoseDealsNeverComeTakeNoRoomAway() {
    Servers servers = withCounts(700, 700, 700);
    servers.aims = Map.of(1L, new Aim(Aim.NOBODY, 903, false));
    servers.census(0);
    for (int missed = 0; missed < 10; missed++) {
      servers.round++;
      servers.stake(0, 0);
    }

    assertThat(servers.claimAll(0, GAIN)).isEqualTo(servers.claimAll(1, GAIN)).isGreaterThan(50);
    assertThat(servers.claimAll(0, LOSS)).isEqualTo(servers.claimAll(1, LOSS)).isGreaterThan(50);
  }

  @Test
  void onALevelClusterEveryWordHasRoomAndCreditWhateverItsRank() {
    int[] counts = IntStream.range(0, 7_000).map(rank -> 2_300_000 / (rank + 50)).toArray();
    var servers = new Servers(counts, counts, counts);
    for (int round = 0; round < 3; round++) {
      servers.census(0);
    }

    for (long word = 4_000; word < counts.length; word++) {
      assertThat(servers.claimAll(0, Claim.gaining(new long[] {word})))
          .as("room for %d", word)
          .isGreaterThan(25);
      assertThat(servers.claimAll(0, Claim.losing(new long[] {word})))
          .as("credit for %d", word)
          .isGreaterThan(25);
    }
  }

  @Test
  void aReplacedRootIsNeitherAnsweredNorObeyed() {
    Servers servers = withCounts(100);
    Ledger ledger = servers.ledgers.getFirst();
    Deal old = servers.deal(servers.stake(0, 0));
    ledger.stake(new Round(1, -5), 0, servers.list, _ -> 0);
    servers.round++;

    assertThatIllegalStateException().isThrownBy(() -> servers.stake(0, 0));
    ledger.take(old, servers.list);
    assertThat(servers.claimAll(0, GAIN)).isZero();
  }

  @Test
  void aCancelledClaimGivesItsRoomBack() {
    Servers servers = withCounts(100, 100, 100);
    servers.census(0);
    for (Claim claim : new Claim[] {GAIN, LOSS}) {
      servers.claimAll(0, claim);
      servers.ledgers.get(0).cancel(claim);

      assertThat(servers.claimAll(0, claim)).isOne();
    }
  }

  @Test
  void aMoveMakesRoomOnlyOnceNoSearchFindsTheListingOnItsOldServer() {
    Servers servers = withCounts(41, 0, 0);
    Servers.apply(servers.counts[0], LOSS);
    servers.ledgers.get(0).moved(LOSS, 0, 1);

    servers.census(0);
    assertThat(servers.claimAll(0, GAIN)).isZero();
    assertThat(servers.ledgers.get(0).countsAsOf(servers.list, _ -> 0)).endsWith(41);
    assertThat(servers.ledgers.get(0).countsAsOf(servers.list, _ -> 1)).endsWith(40);

    servers.census(1);
    assertThat(servers.claimAll(0, GAIN)).isOne();
  }

  @Test
  void aDealThatComesTwiceGivesItsCreditOnce() {
    Servers servers = withCounts(100);
    servers.round++;
    Deal deal = servers.deal(servers.stake(0, 0));
    Ledger ledger = servers.ledgers.getFirst();
    ledger.take(deal, servers.list);
    assertThat(servers.claimAll(0, LOSS)).isPositive();

    ledger.take(deal, servers.list);
    assertThat(servers.claimAll(0, LOSS)).isZero();
    servers.stake(0, 0);
    ledger.take(deal, servers.list);
    assertThat(servers.claimAll(0, LOSS)).isZero();
  }

  @Test
  void aLargeServerGoesOnWritingWhileItWaitsForTheDeal() {
    Servers servers = withCounts(700, 700, 700);
    servers.census(0);
    servers.stake(0, 0);

    assertThat(servers.claimAll(0, GAIN)).isGreaterThan(10);
    assertThat(servers.claimAll(0, LOSS)).isGreaterThan(10);
  }

  private static Servers withCounts(int... ofOneWord) {
    return new Servers(
        Arrays.stream(ofOneWord).mapToObj(count -> new int[] {0, count}).toArray(int[][]::new));
  }

  private static int claimedInTenRounds(Servers servers, int server, Claim claim) {
    int granted = 0;
    for (int round = 0; round < 10; round++) {
      servers.census(0);
      granted += servers.claimAll(server, claim);
    }
    return granted;
  }
}
