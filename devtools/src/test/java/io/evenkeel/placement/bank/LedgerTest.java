package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.runtime.Message;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerTest {
  private static final Claim GAIN = Claim.gaining(new long[] {1});
  private static final Claim LOSS = new Claim(new long[0], new long[] {1});

  /**
   * The steward finds no fault with a word under that limit, so nothing else would free a write.
   */
  @Test
  void aServerMayGainUpToTheLimitOfTheExactMean() {
    Servers servers = withCounts(42, 41, 41, 40, 36, 0);
    int granted = claimedInTenRounds(servers, 0, GAIN);

    assertThat(42 + granted).isEqualTo(Caps.at(200 / 6.0)).isEqualTo(43);
  }

  /** The others' mean is a third too high without it. */
  @Test
  void aServerThatIsLateIsLeftOutOnlyOnceWritesHaveWaitedForIt() {
    Servers servers = withCounts(100, 100, 100, 60);
    servers.world.isolate(Servers.address(3));
    servers.settle();
    assertThat(100 + servers.claimAll(0, GAIN)).isLessThanOrEqualTo(Caps.at(90));
    assertThat(servers.bank.survey().whole()).isFalse();

    assertThat(claimedInTenRounds(servers, 1, GAIN)).isBetween(26, 29);

    servers.world.heal();
    servers.settle();
    assertThat(100 + servers.claimAll(2, GAIN)).isLessThanOrEqualTo(Caps.at(90));
  }

  @Test
  void aLapseLastsFromWhenAServerIsLateUntilTheWordsAreLevelWithIt() {
    Servers servers = withCounts(100, 100, 100, 100);
    assertThat(servers.bank.lapse()).isNull();
    servers.world.isolate(Servers.address(3));
    servers.settle();
    assertThat(servers.bank.lapse()).isEqualTo(new Lapse(List.of(3)));

    IntStream.range(0, 150).forEach(write -> servers.count(write % 3, LOSS));
    servers.world.heal();
    servers.open(0);
    servers.settle();
    assertThat(servers.bank.lapse()).isNotNull();

    IntStream.range(0, 50).forEach(_ -> servers.count(3, LOSS));
    servers.settle();
    assertThat(servers.bank.lapse()).isNull();
  }

  @Test
  void aServerThatIsSecondsBehindButGoesOnSendingIsNotLate() {
    Servers servers = withCounts(100, 100, 100, 100);
    for (int tenth = 0; tenth < 200; tenth++) {
      servers.all.getLast().lag = Duration.ofMillis(Math.min(4_000, 50 * tenth));
      servers.world.runFor(Duration.ofMillis(100));
      assertThat(servers.bank.lapse()).isNull();
    }
  }

  @Test
  void aServerThatHasJustStartedTakesNoCapsFromAReplacedRoot() {
    Servers servers = withCounts(100, 100, 100, 125);
    servers.node(3).crash(/* silently= */ false);
    servers.open(0);
    servers.open(1);
    servers.settle();
    servers.world.cut(Servers.address(1), Servers.address(3));
    servers.restart(3);
    servers.world.runFor(Duration.ofMillis(2_900));

    assertThat(servers.claimAll(3, GAIN)).isZero();
  }

  @Test
  void lateServersOfALargeClusterStayInTheMeansWhileOnlyCapsAreShort() {
    Servers servers = withCounts(IntStream.range(0, 20).map(_ -> 100).toArray());
    IntStream.range(12, 20).forEach(id -> servers.world.isolate(Servers.address(id)));
    servers.settle();
    claimedInTenRounds(servers, 1, GAIN);

    assertThat(servers.bank.survey().tally().servers()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 20, 100})
  void aLateServerHoldsUpTheOthersMassDeleteForOnlySomeSeconds(int size) {
    Servers servers = withCounts(IntStream.range(0, size).map(_ -> 1_000).toArray());
    servers.world.isolate(Servers.address(size - 1));
    for (int tenth = 0; tenth < 80; tenth++) {
      for (int id = 0; id < size - 1; id++) {
        Ledger ledger = servers.ledgers.get(id);
        for (int left = 20;
            left > 0 && servers.counts[id][1] > 400 && ledger.claim(LOSS).isEmpty();
            left--) {
          servers.count(id, LOSS);
          ledger.landed(LOSS, 0, 0);
        }
      }
      servers.world.runFor(Duration.ofMillis(100));
    }

    assertThat(IntStream.range(0, size - 1).map(id -> servers.counts[id][1])).containsOnly(400);
  }

  @Test
  void aListingThatHasComeByAMoveIsPaidInOnlyOnceItsOldServerHasTakenItOut() {
    Servers servers = withCounts(100, 100, 100);
    for (int moved = 0; moved < 20; moved++) {
      Servers.apply(servers.counts[1], GAIN);
      servers.ledgers.get(1).moved(GAIN, 0, 1);
    }
    servers.all.forEach(server -> server.teller.pass(1, _ -> 1));

    assertThat(claimedInTenRounds(servers, 2, GAIN)).isEqualTo(29);
  }

  @Test
  void aServerGainsNothingBeforeItsFirstTerms() {
    assertThat(new Servers(1, new int[2]).claimAll(0, GAIN)).isZero();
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

    assertThat(100 / ((300 - lost) / 3.0)).isBetween(1.22, Caps.LIMIT);
  }

  @Test
  void underTheFloorAWordMayGainUpToItsCapAndLoseAny() {
    Servers servers = withCounts(30, 30, 0);

    assertThat(servers.claimAll(0, GAIN)).isEqualTo(11);
    assertThat(servers.claimAll(1, LOSS)).isGreaterThanOrEqualTo(servers.counts[1][1]);
  }

  @Test
  void anUntrackedWordThatAFailureLeftOverItsCapCanBeMovedButNotAdded() {
    Servers servers = withCounts(44, 26, 25);

    assertThat(servers.claimAll(1, GAIN)).isZero();
    assertThat(servers.ledgers.get(1).claimForMove(GAIN)).isEmpty();
  }

  @Test
  void afterWritesThatClaimedNothingTheBankIsSoundOnlyOnceTheOldCapsAreGone() {
    Servers servers = withCounts(100, 100, 100);
    IntStream.range(0, 150).forEach(write -> servers.count(write % 3, LOSS));
    servers.bank.recheck();

    assertThat(servers.world.runUntil(servers.bank::isSound, Duration.ofSeconds(1))).isTrue();
    assertThat(50 + servers.claimAll(0, GAIN)).isLessThanOrEqualTo(Caps.at(50));
  }

  @Test
  void overItsLimitAWordStopsOnlyTheGainsThereAndTheLossesThatLowerItsMean() {
    Servers servers = withCounts(160, 100, 100);

    assertThat(servers.ledgers.get(0).claim(GAIN)).containsExactly(1L);
    assertThat(servers.ledgers.get(1).claim(LOSS)).containsExactly(Needs.toLose(1));
    assertThat(servers.claimAll(1, GAIN)).isPositive();
  }

  @Test
  void aWordThatIsNotSteeredHasTheCapOfTheFloor() {
    Servers servers = withCounts(3, 0, 0);

    assertThat(servers.claimAll(0, GAIN)).isEqualTo(38);
  }

  @Test
  void aDeletedIndexLeavesNoRoomToTheNextInItsSpace() {
    Servers servers = withCounts(700, 700, 700);

    servers.counts[0][1] = 0;
    servers.all.getFirst().teller.clearSpace(0);

    assertThat(servers.claimAll(0, GAIN)).isEqualTo(41);
  }

  @Test
  void aWordThatNoMoveCanLevelIsHeldToTheCapOfItsAim() {
    Servers servers = withCounts(200, 100, 0);
    var aims = Map.of(1L, new Aim(Aim.NOBODY, 212, true));
    servers.bank.order(new Orders(List.of(), aims, Map.of(), 0, 0));
    servers.settle();

    assertThat(servers.claimAll(0, GAIN)).isEqualTo(12);
    assertThat(servers.claimAll(1, LOSS)).isGreaterThanOrEqualTo(servers.counts[1][1]);
  }

  @Test
  void anExcusedWordKeepsItsNameUntilNoServerCanTakeItPastItsLimit() {
    Servers servers = withCounts(100, 100, 100, 47, 47);
    var aims = Map.of(1L, new Aim(Aim.NOBODY, 107, true));
    servers.bank.order(new Orders(List.of(), aims, Map.of(1L, "nurse"), 0, 0));
    servers.settle();

    // The pause is too short to make the server late, so health stays green.
    servers.node(1).pause();
    orderNothing(servers, 3);
    assertThat(servers.bank.lapse()).isNull();
    assertThat(servers.ledgers.get(1).hasRoom(1, 7)).as("room for 1.33x").isTrue();
    assertThat(servers.all.getFirst().told.unlevelable()).containsValue("nurse");

    servers.node(1).resume();
    orderNothing(servers, 16);
    assertThat(servers.ledgers.get(1).hasRoom(1, 2)).isFalse();
    assertThat(servers.all.getFirst().told.unlevelable()).isEmpty();
  }

  @Test
  void anExcusedWordLosesItsNameWithItsIndex() {
    Servers servers = withCounts(200, 100, 0);
    var aims = Map.of(1L, new Aim(Aim.NOBODY, 212, true));
    servers.bank.order(new Orders(List.of(), aims, Map.of(1L, "nurse"), 0, 0));
    servers.settle();

    for (int server = 0; server < 3; server++) {
      servers.counts[server][1] = 0;
      servers.all.get(server).teller.clearSpace(0);
    }
    servers.open(0);
    orderNothing(servers, 16);

    assertThat(servers.all.getFirst().told.unlevelable()).isEmpty();
  }

  /** Plays a steward that finds no word stuck, twice a second. */
  private static void orderNothing(Servers servers, int reviews) {
    for (int review = 0; review < reviews; review++) {
      servers.bank.order(Orders.NONE);
      servers.world.runFor(Duration.ofMillis(500));
    }
  }

  @Test
  void aCreditTooSmallToGoRoundGoesToTheServerThatAsked() {
    Servers servers = withCounts(14, 51, 52, 54);

    assertThat(claimedInTenRounds(servers, 1, LOSS)).isEqualTo(3);
  }

  @Test
  void aRefusalNamesEveryWordInItsWay() {
    var servers = new Servers(1, new int[] {0, 41, 3, 41}, new int[4], new int[4]);
    servers.settle();

    assertThat(servers.ledgers.get(0).claim(Claim.gaining(new long[] {1, 2, 3})))
        .containsExactly(1L, 3L);
  }

  @Test
  void aRootThatFallsSilentTakesNoRoomAway() {
    Servers servers = withCounts(700, 700, 700);
    servers.open(2);
    servers.world.runFor(Duration.ofMillis(2));
    servers.node(2).crash(/* silently= */ true);
    servers.settle();

    assertThat(servers.claimAll(0, GAIN)).isEqualTo(servers.claimAll(1, GAIN)).isGreaterThan(50);
    assertThat(servers.claimAll(0, LOSS)).isEqualTo(servers.claimAll(1, LOSS)).isGreaterThan(50);
  }

  @Test
  void onALevelClusterEveryWordHasRoomAndCreditWhateverItsRank() {
    int[] counts = IntStream.range(0, 7_000).map(rank -> 2_300_000 / (rank + 50)).toArray();
    var servers = new Servers(1, counts, counts, counts);
    servers.settle();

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
  void aReplacedRootIsNotObeyed() {
    Servers servers = withCounts(100, 100);
    Bank old = servers.bank;
    servers.open(1);
    servers.settle();

    old.order(new Orders(List.of(), Map.of(1L, new Aim(Aim.NOBODY, 500, true)), Map.of(), 0, 0));

    assertThat(claimedInTenRounds(servers, 0, GAIN)).isEqualTo(29);
  }

  @Test
  void aCancelledClaimGivesItsRoomBack() {
    Servers servers = withCounts(100, 100, 100);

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

    assertThat(servers.claimAll(0, GAIN)).isZero();
    assertThat(servers.ledgers.get(0).countsAsOf(servers.ledgers.get(0).list, _ -> 0)).endsWith(41);
    assertThat(servers.ledgers.get(0).countsAsOf(servers.ledgers.get(0).list, _ -> 1)).endsWith(40);

    servers.all.getFirst().teller.pass(1, _ -> 1);
    assertThat(servers.claimAll(0, GAIN)).isOne();
  }

  @Test
  void messagesThatComeTwiceGiveTheirCreditOnce() {
    Servers servers = withCounts(100, 100);
    servers.world.weather(new SimWorld.Weather(Duration.ofMillis(5), 0, Duration.ZERO, 0, 0.9));

    assertThat(claimedInTenRounds(servers, 0, LOSS)).isBetween(30, 44);
  }

  @Test
  void aServerThatIsSlowKeepsNoOthersCapFromRising() {
    Servers servers = withCounts(100, 100, 100);
    servers.world.isolate(Servers.address(2));
    IntStream.range(0, 24).forEach(write -> servers.count(write % 2, GAIN));

    int granted = servers.claimAll(0, GAIN);
    servers.world.runFor(Duration.ofMillis(200));

    assertThat(112 + granted + servers.claimAll(0, GAIN)).isBetween(130, Caps.at(108));
  }

  @Test
  void aWordThatHasBecomeRareLeavesTheListWithTheNextTerm() {
    Servers servers = withCounts(100, 100);
    assertThat(servers.bank.mayDrop(1)).isFalse();
    IntStream.range(0, 190).forEach(write -> servers.count(write % 2, LOSS));
    servers.settle();
    assertThat(servers.bank.mayDrop(1)).isTrue();

    servers.open(0, 1);
    servers.settle();

    assertThat(servers.ledgers).allMatch(ledger -> ledger.list.size() == 1);
  }

  @Test
  void loansOfAWordThatHasLeftTheListLeaveRoomForRareWords() {
    Servers servers = new Servers(1, new int[] {0, 25, 0}, new int[] {0, 25, 0});
    servers.settle();
    Ledger ledger = servers.ledgers.getFirst();
    IntStream.range(0, 12).forEach(_ -> assertThat(ledger.loans().lend(12)).isNotNull());

    servers.open(0, 1);
    servers.world.runFor(Duration.ofMillis(10));

    assertThat(ledger.list.slotOf(1)).isNegative();
    assertThat(ledger.claim(Claim.gaining(new long[] {2}))).isEmpty();
  }

  @Test
  void aBranchOnAServerThatIsLateIsNamedAndTheNextTermGoesRoundIt() {
    Servers servers = withCounts(IntStream.range(0, 700).map(_ -> 100).toArray());
    assertThat(servers.bank.survey().tally().servers()).isEqualTo(700);
    IntStream.range(8, 16).forEach(id -> servers.world.isolate(Servers.address(id)));
    servers.settle();
    assertThat(servers.bank.lateHosts()).hasSize(1);

    servers.open(0, IntStream.range(8, 16).boxed().toList());
    servers.settle();

    assertThat(servers.bank.survey().tally().servers()).isEqualTo(692);
  }

  @Test
  void anIdleServerSendsAndGetsOneMessageASecondWithNoWords() {
    Servers servers = withCounts(700, 650, 30);
    var sent = new ArrayList<Message>();
    servers.world.filter((_, _, message) -> !sent.add(message));

    servers.world.runFor(Duration.ofSeconds(10));

    assertThat(sent)
        .hasSize(3 * 2 * 10)
        .noneMatch(it -> it instanceof BankMessage.Statement up && up.figures().steps().length > 0)
        .noneMatch(
            it -> it instanceof BankMessage.Bulletin down && down.terms().steps().length > 0);
  }

  @Test
  void aListingThatHasMovedHereIsCountedHereOnce() {
    Servers servers = withCounts(39, 0, 0);
    Ledger ledger = servers.ledgers.getFirst();
    ledger.claimForMove(GAIN);
    ledger.moveLanded(GAIN, 0, 1);
    assertThat(ledger.claimIfRoomFor(GAIN.gained(), 9)).isOne();

    Servers.apply(servers.counts[0], GAIN);
    ledger.moved(GAIN, 0, 1);

    assertThat(servers.claimAll(0, GAIN)).isOne();
  }

  private static Servers withCounts(int... ofOneWord) {
    var servers =
        new Servers(
            1,
            Arrays.stream(ofOneWord).mapToObj(count -> new int[] {0, count}).toArray(int[][]::new));
    servers.settle();
    return servers;
  }

  private static int claimedInTenRounds(Servers servers, int server, Claim claim) {
    int granted = 0;
    for (int round = 0; round < 10; round++) {
      int more = servers.claimAll(server, claim);
      for (int landed = 0; claim.equals(LOSS) && landed < more; landed++) {
        servers.count(server, LOSS);
        servers.ledgers.get(server).landed(LOSS, 0, 0);
      }
      granted += more;
      servers.world.runFor(Duration.ofMillis(400));
    }
    return granted;
  }
}
