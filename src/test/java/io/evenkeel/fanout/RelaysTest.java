package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Layout;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A router that uses relays names no server that a router without them would cover. */
class RelaysTest {
  private static final int RELAYED = 1;
  private static final Duration QUICKLY = Duration.ofMillis(30);

  /** A costly frame of one range is never hedged for being late, so its relay has its say. */
  private static final int COSTLY_HITS = 201;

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

  /** It loses its leases too, or it could answer for its own groups. */
  private static void cutOffTheRelay(FanOutRig rig) {
    int relay = Ranges.of(rig.map).relays(rig.map, 0, rig.router.self()).getFirst();
    Address cutOff = rig.servers.get(relay).self();
    rig.servers.forEach(other -> rig.world.cut(cutOff, other.self()));
    rig.guards.put(relay, (_, _, _) -> false);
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
      var asker = new FanOut(node, node.calls(), rig.maps, Lane.CHEAP, RELAYED);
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
  void aMapVersionThatHasExpiredIsGivenUpAtOnceAndNoReserveIsAsked() {
    var rig = new FanOutRig(1, 100, RELAYED);
    var direct = new FanOutRig(1, 12, 64);
    for (FanOutRig each : List.of(rig, direct)) {
      each.maps.apply(new Command.Drain(0));
      each.world.runFor(MapSource.KEPT);
      assertThat(each.search(QUICKLY).coverage().missing()).hasSameSizeAs(each.servers);
    }
    assertThat(rig.router.messagesSent()).as("9 ranges").isEqualTo(9 * Ranges.RELAYS);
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

  /** Twelve ids, in ranges of four. */
  private static ClusterMap twelve(IntUnaryOperator zoneOf, List<Integer> gone) {
    var maps = new LocalCoordinator(ClusterMap.EMPTY, () -> 0);
    for (int id = 0; id < 12; id++) {
      String name = "server-" + id;
      String zone = "zone-" + zoneOf.applyAsInt(id);
      maps.apply(new Command.RegisterServer(name, new Address(name, 1), name, zone, 1));
    }
    gone.forEach(id -> maps.apply(new Command.DeclareLost(id)));
    maps.apply(Layout.initial(maps.current(), 48, 3, new SplittableRandom(1)));
    return maps.current();
  }
}
