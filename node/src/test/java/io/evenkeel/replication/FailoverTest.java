package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.runtime.ExitNotice;
import io.evenkeel.runtime.Message;
import io.evenkeel.sim.SimNode;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures while some member of each group keeps running. */
class FailoverTest {
  private final Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void withOneServerKilledOrFrozenWritesResumeInThreeSecondsAndNeighboursKeepAnswering(int seed) {
    var wide = new Rig(6, 12, seed);
    List<String> quiet = wide.load("quiet", 40);
    wide.run(wide.world.random().nextDouble());
    var inFlight =
        wide.router.write(IntStream.range(0, 40).mapToObj(i -> wide.op("a" + i, "x")).toList());
    wide.run(wide.world.random().nextDouble(0.01));
    if (seed % 2 == 0) {
      wide.kill(0);
    } else {
      wide.server(0).node().pause();
    }
    wide.world.invariant(
        () ->
            wide.map()
                .groups()
                .forEach(
                    group ->
                        group
                            .members()
                            .forEach(
                                server ->
                                    assertThat(server == 0 || wide.canAnswer(server, group.id()))
                                        .isTrue())));

    Duration stall =
        wide.time(
            () -> {
              var reads = wide.router.read(wide.indexId(), quiet, Duration.ofMillis(100));
              assertThat(wide.await(reads)).allMatch(ReadResult.Found.class::isInstance);
              wide.await(inFlight).forEach(Rig::written);
              wide.load("after", 40);
            });

    assertThat(stall).isLessThan(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesWaitForNoLeaseOfAProcessThatHasExited(boolean leader) {
    int dead = leader ? rig.leader() : rig.follower(0);
    long secret = SimServer.secretOf(rig.server(dead).self());
    rig.put("a", "1");
    rig.kill(dead);
    var write = rig.send(rig.op("a", "2"));

    sendToAll(new ExitNotice(secret + 1000));
    rig.run(0.5);
    assertThat(write).as("with a wrong secret").isNotDone();
    sendToAll(new ExitNotice(secret));
    rig.run(0.2);

    assertThat(write).isDone();
    Rig.written(write.join());
    assertThat(rig.get("a")).isEqualTo("2");
  }

  private void sendToAll(ExitNotice notice) {
    SimNode sender = rig.node(rig.otherRouter);
    sender.level().raise(ExitNotice.LEVEL);
    rig.group().members().forEach(server -> sender.send(rig.address(server), notice));
  }

  @Test
  void aServerThatReturnsLeadsAgainOnlyOnceItIsWarmAndOneGroupAtATime() {
    var wide = new Rig(3, 12, 1);
    LongSupplier leads = () -> wide.map().groups().stream().filter(g -> g.leader() == 0).count();
    long usual = leads.getAsLong();
    wide.kill(0);
    wide.run(5);
    wide.start(0);
    wide.run(7);
    assertThat(wide.map().groups()).allMatch(group -> group.inSync().size() == 3);
    assertThat(leads.getAsLong()).isZero();

    var seen = new TreeSet<Long>();
    wide.world.invariant(() -> seen.add(leads.getAsLong()));
    wide.run(10);
    assertThat(seen).hasSize((int) usual + 1).endsWith(usual);
  }

  /** The failure comes at each half millisecond of a write, so at every step of its commit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anIdWithAWriteInFlightStaysReadableAndNeverGoesBackWhoeverFreezes(int frozen) {
    for (int step = 0; step < 12; step++) {
      var each = new Rig(3, 1, step);
      each.put("a", "1");
      var write = each.send(each.op("a", "2"));
      each.run(step * 0.0005);
      var seen = new ArrayList<String>();
      each.otherRouter
          .read(each.indexId(), List.of("a"), Duration.ofMillis(1))
          .thenAccept(results -> seen.add(Rig.text(results.getFirst())));
      each.server(frozen).node().pause();
      each.run(0.02);
      seen.remove("unconfirmed");

      do {
        assertThat(each.time(() -> seen.add(each.get("a")))).isLessThan(Duration.ofMillis(100));
        each.run(0.03);
      } while (!write.isDone());

      assertThat(seen).isSubsetOf("1", "2").isSorted();
    }
  }

  @Test
  void aStalledGroupHoldsUpNoOther() {
    var wide = new Rig(9, 9, 1);
    wide.server(0).node().pause();
    List<WriteOp> ops =
        IntStream.range(0, 60).mapToObj(i -> wide.op("id" + i, "x".repeat(200_000))).toList();
    var stalled =
        ops.stream().filter(op -> wide.map().groupOf(Hashes.of(op.id())).involves(0)).toList();
    var free = ops.stream().filter(op -> !stalled.contains(op)).toList();
    wide.router.write(stalled);

    assertThat(wide.time(() -> wide.await(wide.router.write(free)).forEach(Rig::written)))
        .isLessThan(Duration.ofMillis(200));
  }

  @Test
  void aServerThatStopsCleanlyStallsNothing() {
    rig.put("a", "one");
    rig.await(rig.server(rig.leader()).replication().stop());

    assertThat(rig.time(() -> rig.put("a", "two"))).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void replicationBrokenOnTheVeryLastWriteIsMended() {
    rig.put("a", "one");
    rig.drop(Append.class, rig.follower(0));
    var write = rig.send(rig.op("a", "two"));
    rig.run(0.5);
    rig.heal();

    written(rig.await(write));
    assertThat(rig.group().epoch()).isEqualTo(1);
    rig.settle();
  }

  @Test
  void aLeaderWhoseEntriesReachNobodyLeavesAndEvictsNoFollower() {
    int leader = rig.leader();
    List<Integer> followers = List.of(rig.follower(0), rig.follower(1));
    rig.world.filter(
        (from, to, message) ->
            message instanceof Append
                && (from.equals(rig.address(leader)) || to.equals(rig.address(leader))));

    assertThat(rig.put("a", "one").copies()).isEqualTo(2);
    assertThat(rig.group().inSyncServers()).containsExactlyInAnyOrderElementsOf(followers);
    rig.heal();
    rig.settle();
  }

  @Test
  void aFollowerThatGetsHeartbeatsButNoEntriesIsEvicted() {
    int deaf = rig.follower(0);
    rig.drop(Append.class, deaf);

    assertThat(rig.put("a", "one").copies()).isEqualTo(2);
    assertThat(rig.group().inSyncServers()).doesNotContain(deaf);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aFullOrHangingDiskTakesOnlyItsServerOut(int server) {
    rig.disk(server).failWrites(true);
    assertThat(rig.time(() -> rig.put("a", "one"))).isLessThan(Duration.ofSeconds(1));
    assertThat(rig.server(server).replication().failure()).isDone();
    assertThat(rig.canAnswer(server, 0)).isFalse();
    rig.disk(server).failWrites(false);
    rig.start(server);
    rig.settle();

    rig.disk(server).stallSyncs(true);
    assertThat(rig.put("a", "two").copies()).isEqualTo(2);
    rig.disk(server).stallSyncs(false);
    rig.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void hangingDisksAreLeftOutThoughOneCopyRemainsAndLaterRejoin(int well) {
    rig.put("a", "one");
    List<Integer> hung = IntStream.range(0, 3).filter(id -> id != well).boxed().toList();
    hung.forEach(server -> rig.disk(server).stallSyncs(true));

    assertThat(rig.write(rig.op("b", "two"))).isNotInstanceOf(WriteResult.Written.class);
    rig.run(2);

    assertThat(rig.group().inSyncServers()).containsExactly(well);
    assertThat(rig.get("a")).isEqualTo("one");
    assertThat(Rig.status(rig.write(rig.op("c", "three")))).isEqualTo(503);
    hung.forEach(server -> rig.disk(server).stallSyncs(false));
    rig.settle();
    assertThat(rig.put("a", "four").copies()).isEqualTo(3);
  }

  @Test
  void aWriteOutlastsAShorterStallOfTwoDisks() {
    rig.disk(0).stallSyncs(true);
    rig.disk(1).stallSyncs(true);
    var write = rig.send(rig.op("a", "one"));
    rig.run(15);
    rig.disk(0).stallSyncs(false);
    rig.disk(1).stallSyncs(false);
    rig.until(write::isDone);

    assertThat(write.join()).isInstanceOf(WriteResult.Written.class);
  }

  @Test
  void aStallOfEveryServerAtOnceEvictsNobody() {
    List.of(0, 1, 2).forEach(server -> rig.server(server).node().pause());
    rig.run(10);
    for (int server : List.of(0, 1, 2)) {
      rig.server(server).node().resume();
      rig.run(0.2);
    }

    rig.settle();
    assertThat(rig.group().epoch()).isEqualTo(1);
  }

  @Test
  void whenServersAreSlowAllRoundALongerPauseEvictsNobodyUntilThingsAreCalmAgain() {
    for (double seconds : new double[] {0.9, 1.8, 3}) {
      for (int server = 0; server < 3; server++) {
        rig.server(server).node().pause();
        rig.run(seconds);
        rig.server(server).node().resume();
        rig.run(0.6);
      }
    }
    assertThat(rig.group().epoch()).isEqualTo(1);

    rig.run(21);
    rig.server(0).node().pause();
    assertThat(rig.time(() -> rig.put("a", "one"))).isLessThan(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aQueueThatGrowsAndDrainsOnOneMachineEvictsNobodyAndLeavesNoPatience(int server) {
    for (int step = 0; step <= 40; step++) {
      queueForHalfASecond(server, 150 * Math.min(step, 40 - step));
    }
    assertThat(rig.group().epoch()).isEqualTo(1);

    rig.run(1);
    rig.server(server).node().pause();
    assertThat(rig.time(() -> rig.put("a", "one"))).isLessThan(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aServerWhoseQueueNeverDrainsIsEvicted(int server) {
    for (int step = 0; step < 70; step++) {
      queueForHalfASecond(server, 150 * Math.min(step, 20));
    }

    assertThat(rig.group().inSyncServers()).hasSize(2).doesNotContain(server);
  }

  private void queueForHalfASecond(int server, int millis) {
    rig.world.queue(rig.address(server), Duration.ofMillis(millis));
    rig.run(0.5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aServerThatKeepsStallingIsNotEvictedForALongerStallUntilItHasBeenCalm(int server) {
    stutter(server, 4);
    stall(server, 4);
    assertThat(rig.group().epoch()).isEqualTo(1);

    rig.run(20);
    rig.server(server).node().pause();
    assertThat(rig.time(() -> rig.put("a", "one"))).isLessThan(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @CsvSource({"0, 6.5, 0.3", "1, 6.5, 0.3", "2, 5.5, 0.7", "0, 3, 2", "1, 2.2, 0.5", "2, 4, 0.3"})
  void patienceRunsOutForAServerThatKeepsFreezing(int server, double frozen, double running) {
    stutter(server, 4);
    for (double spent = 0; spent < 6 + frozen; spent += frozen - 1.5) {
      stall(server, frozen, running);
    }

    for (int round = 0; round < 20; round++) {
      rig.server(server).node().pause();
      var write = rig.send(rig.op("id" + round, "one"));
      rig.run(2.2);
      assertThat(rig.group().inSyncServers()).hasSize(2).doesNotContain(server);
      rig.run(frozen - 2.2);
      rig.server(server).node().resume();
      rig.run(running);
      assertThat(write).isCompletedWithValueMatching(result -> status(result) == 200);
    }
  }

  @Test
  void patienceThatWasSpentIsBackAfterAMinuteOfShortStalls() {
    for (int round = 0; round < 3; round++) {
      stutter(0, 31);
      stall(0, 6.5);
    }

    assertThat(rig.group().epoch()).isEqualTo(1);
  }

  @Test
  void stallsSpendNoPatienceWhileServersAreSlowAllRound() {
    for (int round = 0; round < 20; round++) {
      stall(1, 1.1);
      stall(2, 1.1);
      stall(0, 2.5);
    }
    stall(0, 6.5);

    assertThat(rig.group().epoch()).isEqualTo(1);
  }

  @Test
  void aFollowerThatKeepsStallingHasLongerToTakeEntries() {
    int starved = rig.follower(0);
    rig.drop(Append.class, starved);
    var write = rig.send(rig.op("a", "one"));
    stutter(starved, 6);
    assertThat(rig.group().epoch()).isEqualTo(1);

    stutter(starved, 3);
    assertThat(Rig.written(rig.await(write)).copies()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void writesOutlastThePatienceForAServerThatStuttersAndThenFreezes(int server) {
    stutter(server, 4);
    rig.server(server).node().pause();
    var writes = new ArrayList<CompletableFuture<WriteResult>>();
    for (int i = 0; i < 20; i++) {
      writes.add(rig.send(rig.op("id" + i, "one")));
      rig.run(0.5);
    }

    assertThat(writes).extracting(write -> status(rig.await(write))).containsOnly(200);
  }

  @Test
  void aWriteDoesNotWaitOutThatPatienceIfTooFewAreLeftToTakeIt() {
    List.of(rig.leader(), rig.follower(0)).forEach(server -> rig.server(server).node().pause());
    var write = rig.send(rig.op("a", "one"));
    rig.run(4.5);

    assertThat(write).isCompletedWithValueMatching(result -> status(result) == 503);
  }

  private void stutter(int server, int times) {
    for (int i = 0; i < times; i++) {
      stall(server, 0.7);
    }
  }

  private void stall(int server, double seconds) {
    stall(server, seconds, 1.3);
  }

  private void stall(int server, double seconds, double secondsAfter) {
    rig.server(server).node().pause();
    rig.run(seconds);
    rig.server(server).node().resume();
    rig.run(secondsAfter);
  }

  @Test
  void pausesOfUnderASecondEvictNobody() {
    for (int round = 0; round < 30; round++) {
      rig.server(round % 3).node().pause();
      rig.run(0.9);
      rig.server(round % 3).node().resume();
      rig.run(0.3 + rig.world.random().nextDouble());
    }

    assertThat(rig.group().epoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"01", "10", "02", "20", "12", "21"})
  void aOneWayPartitionEvictsOneMemberAndDoesNotFlap(String link) {
    rig.world.cut(rig.address(link.charAt(0) - '0'), rig.address(link.charAt(1) - '0'));
    rig.run(5);

    for (int second = 0; second < 90; second++) {
      assertThat(rig.time(() -> rig.put("a", "text"))).isLessThan(Duration.ofMillis(300));
      assertThat(rig.group().inSync()).hasSize(2);
      rig.run(1);
    }
    rig.heal();
    rig.settle();
  }

  @Test
  void theLastSurvivorStillAnswersAndHoldsEveryAcknowledgedWrite() {
    int survivor = rig.follower(1);
    int other = rig.follower(0);
    rig.put("a", "one");
    rig.kill(rig.leader());
    rig.kill(other);
    rig.world.invariant(() -> assertThat(rig.canAnswer(survivor, 0)).isTrue());
    rig.run(5);

    assertThat(rig.get("a")).isEqualTo("one");
    assertThat(status(rig.write(rig.op("a", "two")))).isEqualTo(503);
  }

  @Test
  void anIdleServerSendsOneHeartbeatPerNeighbourHoweverManyGroupsTheyShare() {
    var many = new Rig(3, 24, 1);
    long before = many.server(0).node().messagesSent();

    var heartbeats = new ArrayList<Message>();
    many.world.filter(
        (from, _, message) ->
            from.equals(many.address(0))
                && message instanceof PeerMessage.Heartbeat
                && !heartbeats.add(message));

    many.run(10);

    assertThat(heartbeats).hasSizeBetween(78, 82);
    assertThat(many.server(0).node().messagesSent() - before - heartbeats.size())
        .as("the scrub's, a slice a second")
        .isLessThanOrEqualTo(20);
  }
}
