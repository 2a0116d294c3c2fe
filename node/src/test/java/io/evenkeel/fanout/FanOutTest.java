package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.runtime.Futures;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FanOutTest {
  private static final int DIRECT = 0;
  private static final int RELAYED = 16;
  private static final Duration QUICKLY = Duration.ofMillis(20);

  private FanOutRig rig = new FanOutRig(1, 12, DIRECT);

  @Test
  void anIdleClusterAddsNoDelayAndAsksForNoCover() {
    rig.assertComplete(rig.search(Duration.ofMillis(4)));
    assertThat(rig.covers).isZero();
  }

  @Test
  void searchesThatWaitTogetherShareAFrameAndEqualOnesRunOnce() {
    var answers = Futures.all(IntStream.range(0, 100).mapToObj(i -> rig.begin(i % 10)).toList());

    assertThat(rig.world.runUntil(answers::isDone, QUICKLY)).isTrue();
    assertThat(rig.router.messagesSent()).isEqualTo(12);
    assertThat(rig.plansRun).isEqualTo(10 * 12);
  }

  @Test
  void oneClientIsNeverHeldBack() {
    searchesTake(Duration.ofMillis(5));
    for (int i = 0; i < 100; i++) {
      rig.search(Duration.ofNanos(7_100_000));
    }
  }

  @Test
  void overlappingSearchesShareFramesThatLeaveFurtherApartAsTheServersFill() {
    searchesTake(Duration.ZERO);
    assertThat(framesOfABusySecond()).as("as the router can afford").isBetween(450L, 600L);

    searchesTake(Duration.ofMillis(15));
    var _ = framesOfABusySecond(); // The gap grows during this.
    assertThat(framesOfABusySecond()).as("30 ms x (15/19) squared is 19 ms").isBetween(50L, 55L);
  }

  @Test
  void aSlowNetworkSpacesNoFramesOut() {
    searchesTake(Duration.ZERO);
    rig.world.weather(new SimWorld.Weather(Duration.ofMillis(4), 0, Duration.ZERO, 0, 0));
    assertThat(framesOfABusySecond()).isBetween(450L, 600L);
  }

  private void searchesTake(Duration time) {
    IntStream.range(0, 12).forEach(server -> rig.searchTimes.put(server, time));
  }

  private long framesOfABusySecond() {
    long before = rig.router.messagesSent();
    for (int i = 0; i < 2500; i++) {
      rig.begin(i % 5);
      rig.world.runFor(Duration.ofNanos(400_000));
    }
    return (rig.router.messagesSent() - before) / 12;
  }

  @Test
  void askingEachOwnerForFewHitsNeverSkipsOneWhenTheBestCrowdOnAFew() {
    for (FanOutRig each : List.of(rig, new FanOutRig(1, 100, RELAYED))) {
      List<Hit> all = each.search(QUICKLY).partial().hits();
      var answer = each.begin(new Job(Plan.of(Node.ALL, 20), 3));
      each.world.runFor(QUICKLY);

      assertThat(answer.join().partial().hits()).isEqualTo(all.subList(0, 3));
      assertThat(answer.join().more()).isTrue();
      assertThat(answer.join().partial().total()).isEqualTo(all.size());
    }
  }

  @Test
  void theMoreOwnersTheFewerHitsEachIsAskedFor() {
    Plan page = Plan.of(Node.ALL, 12);
    assertThat(Job.sparing(page, 10, 1).hitsPerOwner()).isEqualTo(12);
    assertThat(Job.sparing(page, 10, 12).hitsPerOwner()).isEqualTo(7);
    assertThat(Job.sparing(page, 10, 2000).hitsPerOwner()).isEqualTo(3);
    assertThat(Job.sparing(Plan.of(Node.ALL, 10_002), 10_000, 12).hitsPerOwner())
        .isBetween(900, 1000);
  }

  @Test
  void aDeadServerIsCoveredAtOnce() {
    rig.servers.get(3).crash(false);
    rig.assertComplete(rig.search(QUICKLY));
  }

  @Test
  void aDeadServersSharesGoToFewNeighboursAndThenCostNoSecondPass() {
    rig.servers.get(3).crash(false);

    rig.assertComplete(rig.search(QUICKLY));
    assertThat(rig.covers).as("of 8 in the other zones").isLessThanOrEqualTo(5);

    rig.secondPasses = 0;
    rig.assertComplete(rig.search(QUICKLY));
    assertThat(rig.secondPasses).isZero();
  }

  @Test
  void aFrozenServerIsCoveredSoonAndThenAtOnceUntilItAnswersAgain() {
    rig.servers.get(3).pause();
    rig.assertComplete(rig.search(Duration.ofMillis(150)));
    rig.assertComplete(rig.search(QUICKLY));

    rig.servers.get(3).resume();
    rig.world.runFor(Duration.ofSeconds(1));
    rig.covers = 0;
    rig.assertComplete(rig.search(QUICKLY));
    assertThat(rig.covers).isZero();
  }

  @Test
  void aShareWhoseLeaseEndsDuringTheSearchIsCoveredAndNotCountedTwice() {
    int group = rig.map.groupsOf(3).getFirst().id();
    int[] checks = {0};
    rig.guards.put(3, (asked, _, _) -> asked != group || checks[0]++ == 0);

    rig.assertComplete(rig.search(QUICKLY));
    assertThat(rig.covers).isEqualTo(1);
  }

  @Test
  void sharesThatAreNotConfirmedAreCovered() {
    var confirmed = new CompletableFuture<Boolean>();
    rig.confirmations.put(3, confirmed);
    rig.router.schedule(Duration.ofMillis(5), () -> confirmed.complete(false));

    rig.assertComplete(rig.search(QUICKLY));
    assertThat(rig.covers).isPositive();
  }

  @Test
  void aCoversAnswerIsHeldUntilItIsClearedAndIfItIsNotTheOtherSharesAreStillAnswered() {
    int owner = rig.map.group(0).members().getFirst();
    rig.guards.put(owner, (_, _, _) -> false);
    for (boolean verdict : List.of(true, false)) {
      var cleared = new CompletableFuture<Boolean>();
      rig.clearances.put(0, cleared);
      rig.router.schedule(Duration.ofMillis(200), () -> cleared.complete(verdict));

      Answer answer = rig.search(Duration.ofSeconds(3));

      assertThat(cleared).isDone();
      assertThat(answer.coverage().missing()).isEqualTo(verdict ? List.of() : List.of(owner));
      rig.assertExactlyOnce(answer);
    }
  }

  @Test
  void theOwnersOfAGroupThatNobodyCanAnswerAreNamed() {
    List<Integer> members = rig.map.group(0).members();
    rig.servers.get(members.get(0)).crash(false);
    rig.servers.get(members.get(1)).pause();
    rig.guards.put(members.get(2), (_, _, _) -> false);

    Answer answer = rig.search(Duration.ofSeconds(2));

    assertThat(answer.coverage().missing()).containsExactlyInAnyOrderElementsOf(members);
    rig.assertExactlyOnce(answer);
  }

  @Test
  void aShareThatEveryMemberRefusesForAMomentIsWaitedFor() {
    searchThroughALapse();
  }

  private void searchThroughALapse() {
    long backAtNanos = rig.world.nowNanos() + Duration.ofMillis(900).toNanos();
    refuseGroupZeroWhile(() -> rig.world.nowNanos() < backAtNanos);
    rig.assertComplete(rig.search(Duration.ofSeconds(1)));
  }

  @Test
  void aShareThatIsRefusedAgainAfterItWasAnsweredIsWaitedForAgain() {
    for (int lapse = 0; lapse < 5; lapse++) {
      searchThroughALapse();
    }
  }

  @Test
  void aShareThatStaysRefusedSlowsOnlyTheFirstSearches() {
    refuseGroupZeroWhile(() -> true);
    assertThat(rig.search(Duration.ofMillis(1700)).coverage().missing()).hasSize(3);
    assertThat(rig.search(QUICKLY).coverage().missing()).hasSize(3);
  }

  @Test
  void anotherIndexsLastingOutageCutsNoWaitShort() {
    refuseGroupZeroWhile(() -> true);
    assertThat(rig.search(Duration.ofMillis(1700)).coverage().missing()).hasSize(3);
    rig.indexId++;

    searchThroughALapse();
  }

  private void refuseGroupZeroWhile(BooleanSupplier refusing) {
    for (int member : rig.map.group(0).members()) {
      rig.guards.put(member, (group, _, _) -> group != 0 || !refusing.getAsBoolean());
    }
  }

  @Test
  void aSlowServerIsHedgedWithinTheBudget() {
    rig.searchTimes.put(3, Duration.ofMillis(300));
    int hedged = 0;
    for (int i = 0; i < 100; i++) {
      long startNanos = rig.world.nowNanos();
      rig.assertComplete(rig.search(Duration.ofMillis(320)));
      hedged += rig.world.nowNanos() - startNanos < Duration.ofMillis(100).toNanos() ? 1 : 0;
      rig.world.runFor(Duration.ofMillis(300)); // With a queue, it would be set aside instead.
    }
    assertThat(hedged).isEqualTo(100);
    double seconds = rig.world.nowNanos() / 1e9;
    assertThat((double) rig.secondPasses)
        .as("2% of 1,200 requests, 4 a second, and the savings, at half the cost each")
        .isLessThan(2 * (24 + 4 * seconds + 20));
  }

  @Test
  void aSlowServerIsCoveredOnceForEachSearch() {
    rig.searchTimes.put(3, Duration.ofMillis(300));
    int hedged = 0;
    for (int i = 0; i < 100; i++) {
      long startNanos = rig.world.nowNanos();
      rig.assertComplete(rig.search(Duration.ofMillis(320)));
      hedged += rig.world.nowNanos() - startNanos < Duration.ofMillis(100).toNanos() ? 1 : 0;
      rig.world.runFor(Duration.ofMillis(300)); // With a queue, it would be set aside instead.
    }
    assertThat(hedged).isEqualTo(100);
    assertThat(rig.covers).as("by four neighbours").isLessThanOrEqualTo(4 * 100);
  }

  @Test
  void aSlowServerIsHedgedWhetherOrNotItCoversADeadOne() {
    rig.servers.get(0).crash(false);
    for (int slow = 1; slow < 12; slow++) {
      rig.searchTimes.clear();
      rig.world.runFor(Duration.ofSeconds(3));
      rig.searchTimes.put(slow, Duration.ofMillis(200));

      rig.assertComplete(rig.search(Duration.ofMillis(50)));
    }
  }

  @Test
  void aServerThatCannotKeepUpStillDoesMostOfWhatItHasTimeFor() {
    rig.queueFrames(3, Duration.ofMillis(40));
    assertThat(slowestOfSteadySearches(1000)).isLessThan(Duration.ofMillis(80));
    assertThat(rig.framesQueued)
        .as("of 100 that it has time for; it rests between them")
        .isBetween(55, 80);
    assertThat(rig.secondPasses)
        .as("2% of the requests, at half the cost each")
        .isLessThanOrEqualTo(12 * 1000 / 25);

    rig.queueFrames(3, Duration.ofMillis(1));
    rig.world.runFor(Duration.ofSeconds(1));
    rig.covers = 0;
    slowestOfSteadySearches(100);
    assertThat(rig.covers).isZero();
  }

  @Test
  void aServerThatIsAlwaysSlowSitsOutMostFramesAndSoonNone() {
    rig.searchTimes.put(3, Duration.ofMillis(30));
    int quick = 0;
    for (int i = 0; i < 200; i++) {
      long startNanos = rig.world.nowNanos();
      rig.assertComplete(rig.search(Duration.ofMillis(35)));
      quick += rig.world.nowNanos() - startNanos < Duration.ofMillis(5).toNanos() ? 1 : 0;
      rig.world.runFor(Duration.ofMillis(40)); // It owes nothing when the next frame leaves.
    }
    assertThat(quick).isGreaterThan(160);

    rig.searchTimes.clear();
    slowestOfSteadySearches(1000);
    rig.covers = 0;
    slowestOfSteadySearches(100);
    assertThat(rig.covers).isZero();
  }

  @Test
  void onlyOneSlowServerInTwelveIsRelievedAtATime() {
    IntStream.range(0, 4).forEach(server -> rig.queueFrames(server, Duration.ofMillis(5)));
    slowestOfSteadySearches(500);
    assertThat(rig.cheap.figures().stream().limit(4).mapToLong(PeerFigures::asked).sum())
        .isGreaterThanOrEqualTo(3 * 490);
  }

  @Test
  void queuesOnMostServersCauseNoMoreCoversThanTheHedgingBudget() {
    IntStream.range(0, 8).forEach(server -> rig.queueFrames(server, Duration.ofMillis(40)));
    slowestOfSteadySearches(500);
    assertThat(rig.covers)
        .as("5 for each of 5% of the requests")
        .isLessThanOrEqualTo((int) rig.router.messagesSent() / 4);
  }

  /** Starts a search every 4 ms, and checks that each is complete. */
  private Duration slowestOfSteadySearches(int count) {
    List<CompletableFuture<Long>> nanos = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long startNanos = rig.world.nowNanos();
      nanos.add(
          rig.begin(rig.shares())
              .thenApply(
                  answer -> {
                    rig.assertComplete(answer);
                    return rig.world.nowNanos() - startNanos;
                  }));
      rig.world.runFor(Duration.ofMillis(4));
    }
    var all = Futures.all(nanos);
    assertThat(rig.world.runUntil(all::isDone, Duration.ofSeconds(29))).isTrue();
    return Duration.ofNanos(Collections.max(all.join()));
  }

  @Test
  void aServerThatAnswersProbesButNeverSearchesIsCoveredWhateverTheBudget() {
    rig.searchTimes.put(3, Duration.ofHours(1));
    for (int i = 0; i < 20; i++) {
      rig.assertComplete(rig.search(Duration.ofMillis(400)));
    }
  }

  @Test
  void aSearchThatIsSlowEverywhereStartsNoStorm() {
    searchesTake(Duration.ofSeconds(3));
    rig.assertComplete(rig.search(Duration.ofSeconds(4)));
    assertThat(rig.covers).isZero();
  }

  @Test
  void underRandomFaultsEveryShareIsCountedOnceOrItsOwnerNamed() {
    for (int seed = 0; seed < 150; seed++) {
      var faulty = new FanOutRig(seed, 18, seed % 2 == 0 ? DIRECT : seed % 4 == 1 ? RELAYED : 5);
      faulty.world.weather(
          new SimWorld.Weather(Duration.ofMillis(2), 0.05, Duration.ofMillis(200), 0, 0.05));
      for (int search = 0; search < 10; search++) {
        faulty.world.after(
            Duration.ofMillis(faulty.world.random().nextInt(6)), () -> strike(faulty));
        faulty.assertExactlyOnce(faulty.search(Duration.ofSeconds(90)));
      }
    }
  }

  private static void strike(FanOutRig rig) {
    RandomGenerator random = rig.world.random();
    int id = random.nextInt(rig.servers.size());
    boolean relay = !rig.relays.isEmpty() && random.nextInt(3) == 0;
    SimNode server =
        relay ? rig.relays.get(random.nextInt(rig.relays.size())) : rig.servers.get(id);
    switch (random.nextInt(6)) {
      case 0 -> server.crash(random.nextBoolean());
      case 1 -> {
        server.pause();
        rig.world.after(Duration.ofMillis(random.nextInt(3000)), server::resume);
      }
      case 2 -> rig.world.cut(server.self(), rig.router.self());
      case 3 -> rig.guards.put(id, (_, _, _) -> random.nextInt(4) > 0);
      case 4 -> rig.searchTimes.put(id, Duration.ofMillis(random.nextInt(200)));
      default -> rig.world.heal();
    }
  }
}
