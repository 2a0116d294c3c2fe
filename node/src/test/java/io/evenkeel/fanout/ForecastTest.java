package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.WithTrios;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow and dead servers behind relays. */
class ForecastTest {
  private static final int RELAYED = 6;
  private static final int WITH_ROOTS = 16;

  @Test
  void slowServersOfABusyRangeSitOutWhatTheyHaveNoTimeForAndCostNoCredit() {
    searchPastSlowServers(330);
  }

  @Test
  void theyHoldNoSearchUpAfterAQuarterOfASecond() {
    searchPastSlowServers(130);
  }

  private static void searchPastSlowServers(int searchesOfGrace) {
    var rig = new FanOutRig(1, 36, RELAYED);
    IntStream.range(0, 36).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(8)));
    rig.queueFrames(2, Duration.ofMillis(16));
    rig.queueFrames(3, Duration.ofMillis(16));
    List<CompletableFuture<Answer>> answers = new ArrayList<>();

    for (int search = 0; search < 1500; search++) {
      rig.cheap.credit().offered(rig.router.nowNanos(), 1);
      answers.add(rig.begin(search % 5));
      rig.world.runFor(Duration.ofMillis(2));
      assertThat(search < searchesOfGrace || answers.get(search - 30).isDone())
          .as("search %d within 60 ms, once they are known to be slow", search - 30)
          .isTrue();
    }

    assertThat(rig.framesQueued).as("of 600, with time for 375").isBetween(200, 375);
    assertThat(rig.cheap.credit().load().capacity()).as("theirs is 312").isGreaterThan(550);
    assertThat(answers.subList(0, 1450))
        .allMatch(each -> each.join().partial().total() == rig.shares());
  }

  @Test
  void aSlowServerCostsNoCreditWhileASpareTakesOverItsRange() {
    var rig = new FanOutRig(1, 12, RELAYED);
    IntStream.range(0, 12).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(2)));
    rig.queueFrames(0, Duration.ofMillis(6));
    double least = Double.MAX_VALUE;

    for (int search = 0; search < 1500; search++) {
      if (search == 1000) {
        rig.relayOf(0).pause();
      }
      rig.cheap.credit().offered(rig.router.nowNanos(), 1);
      var _ = rig.begin(search % 5);
      rig.world.runFor(Duration.ofMillis(2));
      least = search < 900 ? least : Math.min(least, rig.cheap.credit().load().capacity());
    }

    assertThat(least).as("it has 833, and the others 2,500").isGreaterThan(2000);
  }

  @Nested
  @WithTrios
  class InTrios {
    @Test
    void aDeadServersCoversCostARequestForEachTrioThoughSeveralRootsAsk() {
      var rig = new FanOutRig(1, 36, WITH_ROOTS);
      rig.servers.get(3).crash(true);
      assertCoversCostThreeRequests(rig);
    }

    @Test
    void soDoThoseOfAnEvictedServerThatAnswersPings() {
      ClusterMap map = FirstAssignment.example(36, 4 * 36, 3, 1);
      var servers = new ArrayList<>(map.servers());
      servers.set(3, map.server(3).withState(ServerInfo.State.DOWN));
      assertCoversCostThreeRequests(new FanOutRig(1, map.withServers(servers), WITH_ROOTS));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, WITH_ROOTS})
    void oneMemberOfEachTrioCoversADeadServer(int routers) {
      var rig = new FanOutRig(1, 36, routers);
      rig.servers.get(3).crash(true);
      List<FanOut> askers = rig.askers();
      searchSteadily(rig, askers, 1000, rig::assertComplete);
      rig.world.runFor(Duration.ofSeconds(1));

      rig.covers = 0;
      searchSteadily(rig, askers, 1, rig::assertComplete);
      rig.world.runFor(Duration.ofSeconds(1));

      assertThat(rig.covers).isEqualTo(3);
    }
  }

  @Test
  void aDeadServersCoversCostNoRequestsThoughSeveralRootsChooseThem() {
    var rig = new FanOutRig(1, 36, WITH_ROOTS);
    rig.servers.get(3).crash(true);
    assertCoversCostNoRequests(rig);
  }

  @Test
  void norDoThoseOfAnEvictedServerThatAnswersPings() {
    ClusterMap map = FirstAssignment.example(36, 4 * 36, 3, 1);
    var servers = new ArrayList<>(map.servers());
    servers.set(3, map.server(3).withState(ServerInfo.State.DOWN));
    assertCoversCostNoRequests(new FanOutRig(1, map.withServers(servers), WITH_ROOTS));
  }

  private static void assertCoversCostNoRequests(FanOutRig rig) {
    List<FanOut> askers = rig.askers();
    IntStream.range(0, 36).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(8)));
    searchSteadily(rig, askers, 300, rig::assertComplete);

    rig.secondPasses = 0;
    long before = rig.servers.stream().mapToLong(SimNode::messagesSent).sum();
    searchSteadily(rig, askers, 500, rig::assertComplete);

    assertThat(rig.secondPasses).isZero();
    assertThat(rig.servers.stream().mapToLong(SimNode::messagesSent).sum() - before)
        .as("a frame a tick")
        .isLessThan(35 * 110);
  }

  @Test
  void serversThatAllHaveQueuesPassNoWorkToOtherRanges() {
    var rig = new FanOutRig(1, 36, WITH_ROOTS);
    IntStream.range(0, 36).forEach(id -> rig.queueFrames(id, Duration.ofMillis(30)));
    List<FanOut> askers = rig.askers();
    searchSteadily(rig, askers, 1000, rig::assertComplete);

    rig.covers = 0;
    searchSteadily(rig, askers, 500, rig::assertComplete);

    assertThat(rig.covers).as("of about 1,000 requests").isLessThan(30);
  }

  private static void assertCoversCostThreeRequests(FanOutRig rig) {
    List<FanOut> askers = rig.askers();
    IntStream.range(0, 36).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(8)));
    searchSteadily(rig, askers, 300, rig::assertComplete);

    rig.secondPasses = 0;
    long before = rig.servers.stream().mapToLong(SimNode::messagesSent).sum();
    searchSteadily(rig, askers, 500, rig::assertComplete);

    assertThat(rig.secondPasses).isLessThan(3 * 110);
    assertThat(rig.servers.stream().mapToLong(SimNode::messagesSent).sum() - before)
        .as("a frame a tick")
        .isLessThan((35 + 3) * 110);
  }

  @Test
  void aServerThatAnswersOnlyPingsIsCoveredHoweverBusyTheOthersAre() {
    var rig = new FanOutRig(1, 36, WITH_ROOTS);
    IntStream.range(0, 36).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(8)));
    rig.searchTimes.put(3, Duration.ofHours(1));
    List<Answer> answers = new ArrayList<>();

    searchSteadily(rig, rig.askers(), 1500, answers::add);

    assertThat(answers).hasSizeGreaterThan(1350).allSatisfy(rig::assertComplete);
  }

  @Test
  void whateverRootsAndRelaysBelieveEveryShareIsCountedOnceOrItsOwnerNamed() {
    for (int seed = 0; seed < 4; seed++) {
      var rig = new FanOutRig(seed, 20 + seed, seed % 2 == 0 ? RELAYED : WITH_ROOTS);
      rig.world.weather(
          new SimWorld.Weather(Duration.ofMillis(2), 0.01, Duration.ofMillis(200), 0, 0.01));
      List<FanOut> askers = rig.askers();
      var random = new Random(seed);
      for (int round = 0; round < 6; round++) {
        rig.queueFrames(random.nextInt(20), Duration.ofMillis(random.nextInt(40)));
        for (SimNode node :
            List.of(rig.servers.get(random.nextInt(20)), rig.relays.get(random.nextInt(RELAYED)))) {
          node.pause();
          rig.world.after(Duration.ofMillis(random.nextInt(900)), node::resume);
        }
        searchSteadily(rig, askers, 100, rig::assertExactlyOnce);
      }
      rig.world.runFor(FanOut.LONGEST_WAIT);
      assertThat(rig.covers - rig.secondPasses).as("covers that joined requests").isPositive();
    }
  }

  /** One each 2 ms. */
  private static void searchSteadily(
      FanOutRig rig, List<FanOut> askers, int searches, Consumer<Answer> check) {
    Job job = Job.inFull(Plan.of(Node.ALL, rig.shares()));
    for (int search = 0; search < searches; search++) {
      int router = search % askers.size();
      long deadline = rig.relays.get(router).nowNanos() + FanOut.LONGEST_WAIT.toNanos();
      // In an event of its own, because a future would swallow a failure.
      var _ =
          askers
              .get(router)
              .search(job, rig.indexId, rig.map, Scope.ALL, deadline)
              .thenAccept(answer -> rig.world.after(Duration.ZERO, () -> check.accept(answer)));
      rig.world.runFor(Duration.ofMillis(2));
    }
  }
}
