package io.evenkeel.fanout;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.RouterRoster;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.MessageTypes;
import io.evenkeel.sim.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A router that uses relays names no server that a router without them would cover. */
class RelaysTest {
  private static final int RELAYED = 6;
  private static final int WITH_A_ROOT = 16;
  private static final Duration QUICKLY = Duration.ofMillis(30);

  /** A costly frame of one range is never hedged for being late, so its relay has its say. */
  private static final int COSTLY_HITS = 201;

  @Test
  void aServerGetsOneFrameATickHoweverManyRoutersAsk() {
    for (int routers : List.of(RELAYED, WITH_A_ROOT, 50)) {
      var rig = new FanOutRig(1, 12, routers);
      List<FanOut> askers = rig.askers();
      List<CompletableFuture<Answer>> answers = new ArrayList<>();
      for (int search = 0; search < 1000; search++) {
        long deadline = rig.relays.get(search % routers).nowNanos() + FanOut.LONGEST_WAIT.toNanos();
        answers.add(
            askers
                .get(search % routers)
                .search(
                    Job.inFull(Plan.of(Node.ALL, search % 7)),
                    rig.indexId,
                    rig.map,
                    Scope.ALL,
                    deadline));
        rig.world.runFor(Duration.ofMillis(1));
      }
      rig.world.runFor(QUICKLY);

      assertThat(answers)
          .allMatch(each -> each.isDone() && each.join().partial().total() == rig.shares());
      assertThat(rig.servers.getFirst().messagesSent())
          .as("%d routers", routers)
          .isBetween(95L, 110L);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "root, killed",
    "root, frozen",
    "root, cut off",
    "relay, killed",
    "relay, frozen",
    "relay, cut off"
  })
  void aSpareGetsTheAnswersOfOneThatStopsAndNothingIsSearchedTwice(String duty, String fault) {
    for (int searchMillis : List.of(5, 300)) {
      var rig = new FanOutRig(1, 36, WITH_A_ROOT);
      IntStream.range(0, 36)
          .forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(searchMillis)));
      SimNode victim = duty.equals("root") ? rig.firstAsked() : rig.relayOf(2);
      rig.world.after(
          Duration.ofMillis(4),
          () -> {
            switch (fault) {
              case "killed" -> victim.crash(false);
              case "frozen" -> victim.pause();
              default -> rig.world.isolate(victim.self());
            }
          });

      rig.assertComplete(rig.search(Duration.ofMillis(60 + 2 * searchMillis + searchMillis / 2)));
      assertThat(rig.plansRun).isEqualTo(36);
      assertThat(rig.servers.get(8).messagesSent()).as("it answered both").isGreaterThan(1);

      rig.searchTimes.clear();
      rig.assertComplete(rig.search(QUICKLY));
    }
  }

  @Test
  void aRelayThatWakesUpRepeatsNothingAndGetsItsDutyBack() {
    var rig = new FanOutRig(1, 12, RELAYED);
    SimNode relay = rig.relayOf(0);
    relay.pause();
    rig.assertComplete(rig.search(Duration.ofMillis(60)));
    relay.resume();
    rig.world.runFor(Duration.ofMillis(300));
    assertThat(rig.plansRun).isEqualTo(12);

    long before = relay.messagesSent();
    rig.assertComplete(rig.search(QUICKLY));
    assertThat(relay.messagesSent() - before).as("three requests and a reply").isEqualTo(4);
  }

  @Test
  void aLargeFrameIsCompressedAndASpareGetsKeptAndNewAnswersInTheirPlaces() {
    var rig = new FanOutRig(1, 12, RELAYED);
    IntStream.range(0, 12).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(25)));
    var answers = new ArrayList<>(IntStream.range(0, 140).mapToObj(rig::begin).toList());
    var packed = new byte[4096];
    assertThat(Jobs.compressed(packed).bytes()).hasSizeLessThan(100);
    assertThat(Jobs.compressed(packed).packed()).isEqualTo(packed);

    rig.world.runFor(Duration.ofMillis(3));
    rig.relayOf(0).pause();
    for (int more = 0; more < 100; more++) {
      answers.add(rig.begin(answers.size() % 140));
      rig.world.runFor(Duration.ofMillis(1));
    }
    rig.world.runFor(Duration.ofMillis(200));

    for (int i = 0; i < answers.size(); i++) {
      assertThat(answers.get(i).resultNow().partial().hits())
          .isEqualTo(answers.get(139).resultNow().partial().hits().subList(0, i % 140));
    }
  }

  @Test
  void aSlowServerSitsOutWhileTheOthersHaveTimeToSpare() {
    var rig = new FanOutRig(1, 36, RELAYED);
    IntStream.range(0, 36).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(2)));
    rig.searchTimes.put(3, Duration.ofMillis(80));
    int[] frames = {0};
    rig.world.filter(
        (_, to, message) -> {
          frames[0] +=
              to.equals(rig.servers.get(3).self()) && MessageTypes.of(message).endsWith("AskShares")
                  ? 1
                  : 0;
          return false;
        });
    for (int search = 0; search < 1500; search++) {
      rig.cheap.credit().offered(rig.router.nowNanos(), 1);
      var _ = rig.begin(search % 5);
      rig.world.runFor(Duration.ofMillis(2));
    }
    assertThat(frames[0]).as("of 300").isLessThan(150);
  }

  @Test
  void aSpareIsKeptWarmAndThatCostsNoSearching() {
    var rig = new FanOutRig(1, 4, RELAYED);
    for (int search = 0; search < 1000; search++) {
      var _ = rig.begin(search % 100);
      rig.world.runFor(Duration.ofMillis(2));
    }
    rig.world.runFor(QUICKLY);

    Address spare = rig.topology.belowRoot(4).getFirst().routers().get(1);
    assertThat(rig.relays.get(spare.port()).messagesSent()).as("six frames").isEqualTo(6 * (4 + 1));
    assertThat(rig.plansRun).isEqualTo(4 * 1000);
  }

  @Test
  void routersThatKeepChangingTheirRootsAndRelaysStillGetAnEqualPartEach() {
    var rig = new FanOutRig(1, 12, 9);
    IntStream.range(0, 12).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(100)));
    List<FanOut> askers = rig.askers();
    for (int round = 0; round < 40; round++) {
      var stalled = rig.relays.stream().filter(_ -> rig.world.random().nextInt(3) == 0).toList();
      for (int i = 0; i < 9; i++) {
        long deadline = rig.relays.get(i).nowNanos() + FanOut.LONGEST_WAIT.toNanos();
        var _ =
            askers
                .get(i)
                .search(
                    Job.inFull(Plan.of(Node.ALL, i)), rig.indexId, rig.map, Scope.ALL, deadline);
        assertThat(askers.get(i).credit().grant(rig.relays.get(i).nowNanos()).part())
            .isGreaterThan(0.11);
      }
      stalled.forEach(SimNode::pause);
      rig.world.runFor(Duration.ofMillis(80));
      stalled.forEach(SimNode::resume);
    }
  }

  @Test
  void aKeptAnswerIsNotGivenOnceItsLeaseHasEnded() {
    var rig = new FanOutRig(1, 12, RELAYED);
    IntStream.range(0, 12).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(5)));
    rig.world.after(Duration.ofMillis(3), rig.relayOf(0)::pause);
    rig.world.after(Duration.ofMillis(15), () -> rig.guards.put(0, (_, _, _) -> false));

    rig.assertComplete(rig.search(Duration.ofMillis(100)));
    assertThat(rig.covers).isPositive();
  }

  @Test
  void anEqualSearchThatBeginsLaterIsNotGivenAKeptAnswer() {
    PackedJob job = PackedJob.of(Job.inFull(Plan.of(Node.ALL, 1)));
    PackedJob other = PackedJob.of(Job.inFull(Plan.of(Node.ALL, 2)));
    var backlog = new JobQueue();
    var kind = new JobQueue.Kind(Scope.ALL, 1, 1, List.of());
    backlog.add(kind, relayed(List.of(job, other), 11, 12));
    backlog.add(kind, relayed(List.of(job), 21));

    assertThat(backlog.take(10, 0).jobIds(() -> 99)).containsExactly(99, 12);
  }

  private static JobQueue.Ticket relayed(List<PackedJob> jobs, long... ids) {
    var frame =
        new Frame(
            new Address("router", 1),
            0,
            1,
            1,
            false,
            1,
            jobs.size(),
            Demand.NONE,
            1,
            new Tick(0, 1),
            Jobs.plain(new byte[0]),
            ids,
            true);
    return new JobQueue.Ticket(
        jobs, frame, ClusterMap.EMPTY, new Deadline(0, 1), (_, _) -> {}, () -> {});
  }

  @Test
  void aServerThatLosesToItsCoversDropsTheFrame() {
    var rig = new FanOutRig(1, 12, RELAYED);
    rig.searchTimes.put(3, Duration.ofMillis(200));
    rig.assertComplete(rig.search(Duration.ofMillis(50)));
    int plans = rig.plansRun;

    rig.world.runFor(Duration.ofSeconds(1));
    assertThat(rig.plansRun).isEqualTo(plans);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withEveryOtherRouterGoneSearchesAreStillAnswered(boolean silently) {
    var rig = new FanOutRig(1, 36, WITH_A_ROOT);
    rig.relays.forEach(relay -> relay.crash(silently));

    rig.assertComplete(rig.search(Duration.ofSeconds(1)));
    rig.world.runFor(Duration.ofMillis(200));
    rig.assertComplete(rig.search(QUICKLY));
  }

  @Test
  void aRouterThatGoesMovesFewDutiesAndAColdOrSlowOneGetsNone() {
    Set<Address> all =
        IntStream.range(0, 50).mapToObj(i -> new Address("router", i)).collect(toSet());
    List<Address> before = relaysOf(all, Set.of());
    Address gone = before.getFirst();
    var rest = new HashSet<>(all);
    rest.remove(gone);
    List<Address> after = relaysOf(rest, Set.of());

    assertThat(before).hasSize(24).doesNotHaveDuplicates();
    assertThat(IntStream.range(0, 24).filter(i -> !before.get(i).equals(after.get(i))).count())
        .isBetween(1L, 4L);
    assertThat(relaysOf(all, Set.of(gone))).isEqualTo(after);
    assertThat(relaysOf(new RouterRoster.Routers(all, Set.of(), Set.of(gone)))).isEqualTo(after);
  }

  private static List<Address> relaysOf(Set<Address> all, Set<Address> cold) {
    return relaysOf(new RouterRoster.Routers(all, cold));
  }

  private static List<Address> relaysOf(RouterRoster.Routers routers) {
    return new Topology(() -> routers, () -> 0, 64)
        .belowRoot(288).stream().map(duty -> duty.routers().getFirst()).toList();
  }

  @Test
  void theOnlyServerLeftInARangeIsCoveredWhenItDies() {
    var rig = new FanOutRig(1, twelve(id -> id % 3, List.of(3, 4, 5, 6)), RELAYED);
    rig.assertComplete(rig.search(QUICKLY));
    rig.servers.subList(3, 8).forEach(server -> server.crash(false));
    rig.assertComplete(rig.search(QUICKLY));
  }

  @Test
  void aRangeThatIsOneZoneIsCoveredWhenItDies() {
    var rig = new FanOutRig(1, twelve(id -> id / 4, List.of()), RELAYED);
    rig.servers.subList(4, 8).forEach(server -> server.crash(false));
    rig.assertComplete(rig.search(QUICKLY));
  }

  @Test
  void aRelayThatReachesOnlyTheRouterIsNotBelievedAndLosesItsDuty() {
    var rig = new FanOutRig(1, 4, RELAYED);
    cutOffTheRelay(rig);

    rig.assertComplete(rig.search(COSTLY_HITS, Duration.ofSeconds(2)));
    rig.world.runFor(Duration.ofSeconds(2));
    rig.assertComplete(rig.search(QUICKLY));
  }

  @Test
  void aRelayThatIsCutOffIsNotBelievedForAnOutageThatHasJustEnded() {
    var rig = new FanOutRig(1, 4, RELAYED);
    IntStream.range(0, 4).forEach(id -> rig.guards.put(id, (group, _, _) -> group != 0));
    assertThat(rig.search(Duration.ofSeconds(4)).coverage().missing()).hasSize(3);
    rig.guards.clear();
    cutOffTheRelay(rig);

    rig.assertComplete(rig.search(COSTLY_HITS, Duration.ofSeconds(2)));
  }

  @Test
  void relaysThatAgreeAboutAnOldFrameConfirmNoOutage() {
    var rig = new FanOutRig(1, 4, RELAYED);
    IntStream.range(0, 4).forEach(id -> rig.guards.put(id, (_, _, _) -> false));
    IntStream.range(0, 4).forEach(id -> rig.searchTimes.put(id, Duration.ofSeconds(2)));
    assertThat(rig.search(Duration.ofSeconds(20)).coverage().missing()).hasSize(4);
    rig.guards.clear();
    rig.searchTimes.clear();
    cutOffTheRelay(rig);

    rig.assertComplete(rig.search(COSTLY_HITS, Duration.ofSeconds(2)));
  }

  @Test
  void theRelayOfTheOnlyRangeIsHedgedThoughThereIsNoOtherToCompareItWith() {
    var rig = new FanOutRig(1, 4, RELAYED);
    cutOffTheRelay(rig);

    rig.assertComplete(rig.search(Duration.ofMillis(1_200)));
  }

  @Test
  void aRelayIsHedgedThoughTheOnlyOtherRangeWasSlowToo() {
    var rig = new FanOutRig(1, 8, RELAYED);
    IntStream.range(4, 8).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(350)));
    cutOffTheRelay(rig);

    rig.assertComplete(rig.search(Duration.ofMillis(1_600)));
  }

  @Test
  void whatARouterLeftOutAsItsOwnRelayIsNamedIfNoSpareAnswersInTime() {
    var rig = new FanOutRig(1, 4, RELAYED);
    IntStream.range(0, 4).forEach(id -> rig.guards.put(id, (group, _, _) -> group != 0));
    assertThat(rig.search(Duration.ofSeconds(4)).coverage().missing()).hasSize(3);
    SimNode relay = rig.relayOf(0);
    FanOut own = rig.askers().get(rig.relays.indexOf(relay));
    rig.relays.stream().filter(other -> !other.equals(relay)).forEach(SimNode::pause);

    var answer =
        own.search(
            Job.inFull(Plan.of(Node.ALL, rig.shares())),
            rig.indexId,
            rig.map,
            Scope.ALL,
            relay.nowNanos() + QUICKLY.toNanos());
    rig.world.runFor(QUICKLY.multipliedBy(2));

    assertThat(answer.resultNow().coverage().missing()).hasSize(3);
    rig.assertExactlyOnce(answer.resultNow());
  }

  private static void cutOffTheRelay(FanOutRig rig) {
    rig.servers.forEach(server -> rig.world.cut(rig.relayOf(0).self(), server.self()));
  }

  @Test
  void aRoutersDemandCountsOnceThoughServersCoverForOtherRanges() {
    var rig = new FanOutRig(1, 36, RELAYED);
    IntStream.range(0, 36)
        .forEach(
            id ->
                rig.guards.put(
                    id, (group, _, _) -> rig.map.group(group).members().get(group % 3) != id));
    rig.servers.get(0).crash(false);
    for (int search = 0; search < 50; search++) {
      rig.search(1, QUICKLY);
      rig.world.runFor(Duration.ofMillis(10));
    }

    for (int server = 1; server < 36; server++) {
      SimNode node = rig.world.boot(new Address("another-router", server));
      var asker = new FanOut(node, node.calls(), rig.maps, Lane.CHEAP, Topology.DIRECT);
      var answer =
          asker.search(
              Job.inFull(Plan.of(Node.ALL, 1)),
              rig.indexId,
              rig.map,
              Scope.of(Set.of(server)),
              node.nowNanos() + QUICKLY.toNanos());
      rig.guards.remove(server);
      rig.search(1, QUICKLY);
      rig.world.runFor(Duration.ofMillis(10));

      assertThat(answer).isDone();
      assertThat(asker.credit().load().others().routers()).as("at server %d", server).isOne();
    }
  }

  @Test
  void aLastingOutageIsNotSearchedTwice() {
    var rig = new FanOutRig(1, 4, RELAYED);
    IntStream.range(0, 4).forEach(id -> rig.guards.put(id, (group, _, _) -> group != 0));
    assertThat(rig.search(Duration.ofSeconds(4)).coverage().missing()).hasSize(3);
    rig.world.runFor(Duration.ofSeconds(1));
    rig.plansRun = 0;

    assertThat(rig.search(QUICKLY).coverage().missing()).hasSize(3);
    assertThat(rig.plansRun).as("once on each server").isEqualTo(4);
  }

  @Test
  void aMapVersionThatHasExpiredIsGivenUpAtOnce() {
    var rig = new FanOutRig(1, 100, RELAYED);
    var direct = new FanOutRig(1, 12, 0);
    for (FanOutRig each : List.of(rig, direct)) {
      each.maps.apply(new Command.Drain(0));
      each.world.runFor(MapSource.KEPT);
      assertThat(each.search(QUICKLY).coverage().missing()).hasSameSizeAs(each.servers);
    }
    assertThat(rig.router.messagesSent())
        .as("for each range, three relays, and itself there and back")
        .isEqualTo(5 * 5);
  }

  @Test
  void anAnswerSaysIfItsServersKnowOfALaterChangeToTheIndex() {
    var rig = new FanOutRig(1, 12, RELAYED);
    rig.maps.apply(new Command.Drain(0));
    assertThat(rig.search(QUICKLY).coverage().redefinedBy()).isZero();
    rig.maps.apply(new Command.CreateIndex("jobs", "{}", 0, 1));
    assertThat(rig.search(QUICKLY).coverage().redefinedBy())
        .isEqualTo(rig.maps.current().version());
  }

  /** Twelve ids. */
  private static ClusterMap twelve(IntUnaryOperator zoneOf, List<Integer> gone) {
    var maps = new LocalCoordinator(ClusterMap.EMPTY, () -> 0);
    for (int id = 0; id < 12; id++) {
      String name = "server-" + id;
      String zone = "zone-" + zoneOf.applyAsInt(id);
      maps.apply(new Command.RegisterServer(name, new Address(name, 1), name, zone, 1));
    }
    gone.forEach(id -> maps.apply(new Command.DeclareLost(id)));
    maps.apply(FirstAssignment.initial(maps.current(), 48, 3, new SplittableRandom(1)));
    return maps.current();
  }
}
