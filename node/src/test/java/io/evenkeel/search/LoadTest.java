package io.evenkeel.search;

import static io.evenkeel.search.LoadRig.PEAK;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MessageTypes;
import io.evenkeel.search.LoadRig.Outcomes;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Overload and failures under load, in simulated time. */
class LoadTest {
  private LoadRig rig = new LoadRig();

  @ParameterizedTest
  @CsvSource({"2, 30000", "5, 30000", "2, 50", "5, 50"})
  void moreLoadLowersNoRateOfAnswersAndEndsAtOnce(int timesPeak, int timeoutMillis) {
    Duration timeout = Duration.ofMillis(timeoutMillis);
    rig.offer(0.5, 1, timeout);
    rig.offer(timesPeak, 1, timeout);

    for (int second = 1; second < 5; second++) {
      int before = rig.answered;
      rig.offer(timesPeak, 1, timeout);
      assertThat(rig.answered - before).as("second " + second).isGreaterThan(PEAK * 9 / 10);
    }
    rig.offer(0.5, 1, timeout);
    Outcomes after = rig.offer(0.5, 2, timeout);

    assertAllQuick(after);
  }

  @ParameterizedTest
  @CsvSource({"8, 1", "8, 20", "50, 20"})
  void manyRoutersTogetherQueueNoMoreThanOne(int routers, int slowness) {
    rig = new LoadRig(routers);
    Arrays.fill(rig.slowness, slowness);
    rig.offer(0.5 / slowness, 1, null);
    rig.offer(5.0 / slowness, 2, null);

    Outcomes overload = rig.offer(5.0 / slowness, 3, null);
    rig.offer(0.5 / slowness, 1, null);

    assertThat(overload.answered()).as("%s", overload).isGreaterThan(3L * PEAK * 9 / 10 / slowness);
    assertThat(overload.p99Millis()).as("%s", overload).isLessThan(250);
    assertAllQuick(rig.offer(0.5 / slowness, 2, null));
  }

  @Test
  void fiftyRoutersSeeAnOverloadBeforeTheyHearOfEachOthers() {
    rig = new LoadRig(50);
    rig.offer(0.5, 2, null);

    Outcomes firstSecond = rig.offer(5, 1, null);
    rig.world.runFor(Duration.ofSeconds(2));

    assertThat(firstSecond.p99Millis()).as("%s", firstSecond).isLessThan(350);
  }

  @Test
  void theBacklogOfAPauseOfAllServersIsNotShed() {
    rig.offer(0.7, 3, null);
    rig.servers.forEach(SimNode::pause);
    rig.world.after(Duration.ofMillis(400), () -> rig.servers.forEach(SimNode::resume));

    assertThat(rig.offer(0.7, 3, null).refused).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "frozen", "cut off", "at half speed"})
  void oneServersFailureAtSevenTenthsOfThePeakFailsNoSearch(String failure) {
    rig.offer(0.7, 3, null);
    SimNode victim = rig.servers.get(3);
    switch (failure) {
      case "killed" -> victim.crash(false);
      case "frozen" -> victim.pause();
      case "cut off" -> rig.world.isolate(victim.self());
      default -> rig.slowness[3] = 2;
    }

    assertAllQuick(rig.offer(0.7, 5, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "frozen", "cut off"})
  void norDoesTheRelaysFailure(String failure) {
    rig = new LoadRig(8);
    rig.offer(0.7, 3, null);
    SimNode relay = rig.takeBusiestRouterOutOfService();
    switch (failure) {
      case "killed" -> relay.crash(false);
      case "frozen" -> relay.pause();
      default -> rig.world.isolate(relay.self());
    }

    Outcomes firstSecond = rig.offer(0.7, 1, null);
    assertAllQuick(rig.offer(0.7, 2, null));
    assertThat(firstSecond.answered()).as("%s", firstSecond).isEqualTo(firstSecond.offered);
    assertThat(firstSecond.p99Millis()).as("%s", firstSecond).isLessThan(200);
  }

  @Test
  void twoSecondsAfterAThirdOfTheRoutersHaveStalledAllIsQuickAgain() {
    rig = new LoadRig(50);
    rig.offer(0.7, 2, null);
    List<SimNode> busiest =
        rig.routerNodes.stream()
            .sorted(comparingLong(node -> -node.messagesSent()))
            .limit(16)
            .toList();
    busiest.forEach(SimNode::pause);
    rig.offer(0.7, 2, null);
    busiest.forEach(SimNode::resume);
    rig.offer(0.7, 2, null);

    assertAllQuick(rig.offer(0.7, 2, null));
  }

  @Test
  void aNetworkThatTurnsSlowStartsNoStormOfSpares() {
    rig = new LoadRig(50);
    rig.offer(0.5, 2, null);
    int[] frames = {0};
    rig.world.filter(
        (_, _, message) -> {
          frames[0] += MessageTypes.of(message).endsWith("AskShares") ? 1 : 0;
          return false;
        });

    rig.world.weather(new SimWorld.Weather(Duration.ofMillis(120), 0, Duration.ZERO, 0, 0));
    Outcomes slow = rig.offer(0.5, 4, null);

    assertThat(frames[0] / rig.servers.size() / 4).as("a server's frames a second").isLessThan(200);
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(slow.answered()).as("%s", slow).isEqualTo(slow.offered);
  }

  @Test
  void aZoneIsLostAndReturnsAtHalfThePeakAndEverySearchIsAnswered() {
    List<SimNode> zone = List.of(0, 3, 6, 9).stream().map(rig.servers::get).toList();
    rig.offer(0.5, 3, null);

    zone.forEach(SimNode::pause);
    Outcomes without = rig.offer(0.5, 4, null);
    zone.forEach(SimNode::resume);
    Outcomes back = rig.offer(0.5, 2, null);

    assertAllQuick(without);
    assertAllQuick(back);
  }

  @Test
  void aFloodOfCostlySearchesShedsOnlyItsOwn() {
    assertThat(rig.floodWithCostly(5000)).isEqualTo(5000 - 4096);

    assertAllQuick(rig.offer(0.7, 2, null));
  }

  @Test
  void searchesThatOutwaitTheirDeadlineBehindOthersGetA429() {
    rig.frameWait = Duration.ofSeconds(4);
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    for (int search = 0; search < 20; search++) {
      outcomes.add(rig.search(null).handle(LoadTest::outcome));
      rig.world.runFor(Duration.ofMillis(100));
    }
    rig.world.runFor(Duration.ofSeconds(31));

    assertThat(outcomes).map(each -> each.getNow("waiting")).containsOnly("0 missing", "429");
  }

  private static String outcome(SearchResult result, Throwable failure) {
    return failure == null
        ? result.missing().size() + " missing"
        : "" + ((ApiException) failure.getCause()).status();
  }

  @Test
  void aSearchThatIsTooSlowAloneTimesOut() {
    rig.frameWait = Duration.ofSeconds(40);
    var search = rig.search(null);
    rig.world.runFor(Duration.ofSeconds(31));

    assertThat(search).isCompletedWithValueMatching(SearchResult::timedOut);
  }

  private void assertAllQuick(Outcomes outcomes) {
    rig.world.runFor(Duration.ofMillis(250));
    assertThat(outcomes.answered()).as("%s", outcomes).isEqualTo(outcomes.offered);
    assertThat(outcomes.p99Millis()).as("%s", outcomes).isLessThan(100);
    assertThat(outcomes.answeredMillis.getMaxValue()).as("%s", outcomes).isLessThan(250);
  }
}
