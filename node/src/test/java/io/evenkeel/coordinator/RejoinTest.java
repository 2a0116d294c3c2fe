package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.coordinator.RaftPacket.Append;
import io.evenkeel.map.Command;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Message;
import io.evenkeel.sim.SimCoordinators;
import io.evenkeel.wire.ByteReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each way in which a coordinator's disk can go back in time, on 20 seeds each. */
class RejoinTest {
  private static final Duration LONG = Duration.ofSeconds(15);
  private static final byte[] EMPTY = new byte[0];

  /** A leads. A and B have committed "kept" while C was cut off, and B's disk was copied before. */
  private record Split(Rig rig, SimCoordinators all, int a, int b, int c, byte[] oldB) {
    static Split of(long seed) {
      var rig = new Rig(seed, 3);
      SimCoordinators all = rig.coordinators;
      rig.pin("first");
      rig.world.runFor(Duration.ofSeconds(1));
      int a = all.leader();
      var split = new Split(rig, all, a, (a + 1) % 3, (a + 2) % 3, all.disk((a + 1) % 3).read());
      rig.world.isolate(all.address(split.c));
      rig.pin("kept");
      return split;
    }

    void restartB(byte[] disk) {
      all.kill(b);
      all.disk(b).replace(disk);
      all.start(b);
    }

    /**
     * Sends A's entries on as a bare heartbeat, so that it keeps its lead and nobody catches up.
     */
    boolean stripEntries(Address to, Message message) {
      if (message instanceof RaftPacket(RaftMember from, RaftMember member, int term, Append append)
          && !append.entries().isEmpty()) {
        var bare =
            new Append(append.previous(), append.commitIndex(), List.of(), append.sequence());
        all.node(a).send(to, new RaftPacket(from, member, term, bare));
        return true;
      }
      return false;
    }

    void assertAllRecoverTheWrite() {
      rig.await("all to work", all::allWork);
      rig.pin("later");
      assertThat(rig.leadersMap().pinnedWords())
          .as("seed %d", rig.world.seed())
          .contains("first", "kept", "later");
    }
  }

  @Test
  void oneThatHasNoLeaderYetTellsTheLastReleaseWhichLevelToSpeak() {
    SimCoordinators all = new Rig(1, 3).coordinators;
    IntStream.range(0, all.count()).forEach(all::kill);
    all.disk(0).replace(EMPTY);
    all.start(0);
    var lastRelease = new FeatureLevel(FeatureLevel.OLDEST - 1, FeatureLevel.OLDEST);

    lastRelease.read(new ByteReader(all.node(0).level().encode(new FeatureLevel.Notice())));

    assertThat(lastRelease.current()).isEqualTo(FeatureLevel.OLDEST);
  }

  private static void forEachSeed(Consumer<Split> scenario) {
    IntStream.range(0, 20).mapToObj(Split::of).forEach(scenario);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskThatLostAWriteElectsNobodyUntilTheOtherHolderReturns(boolean empty) {
    forEachSeed(
        split -> {
          split.all.kill(split.a);
          split.restartB(empty ? EMPTY : split.oldB);
          split.rig.world.heal();
          assertThat(split.rig.world.runUntil(() -> split.all.leader() >= 0, LONG)).isFalse();
          assertThat(split.all.get(split.b).standing().detail()).contains("coordinator-" + split.a);
          split.all.start(split.a);
          split.assertAllRecoverTheWrite();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFullRestartWithOneBadDiskKeepsTheWrite(boolean empty) {
    forEachSeed(
        split -> {
          IntStream.range(0, 3).forEach(split.all::cutPower);
          split.rig.world.heal();
          split.restartB(empty ? EMPTY : split.oldB);
          split.all.start(split.c);
          split.all.start(split.a);
          split.assertAllRecoverTheWrite();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBadDiskCatchesUpUnderALiveLeaderAndThenCarriesAQuorum(boolean empty) {
    forEachSeed(
        split -> {
          split.rig.world.heal();
          IntStream.range(0, 20).forEach(i -> split.rig.pin("past-a-checkpoint-" + i));
          split.restartB(empty ? EMPTY : split.oldB);
          split.assertAllRecoverTheWrite();
          split.all.kill(split.a);
          split.rig.pin("without-a");
          assertThat(split.rig.leadersMap().pinnedWords()).contains("kept", "without-a");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestartedVoterKeepsItsStoreAndSparesAnotherWithinAMoment(boolean leaderDies) {
    forEachSeed(
        split -> {
          split.rig.world.heal();
          split.rig.await("all to work", split.all::allWork);
          split.all.kill(split.b);
          IntStream.range(0, 5).forEach(i -> split.rig.pin("missed-" + i));
          split.all.start(split.b);
          split.rig.world.runFor(Duration.ofMillis(10));
          split.all.cutPower(leaderDies ? split.a : split.c);

          split.rig.pin("later");

          assertThat(split.rig.leadersMap().pinnedWords()).contains("kept", "missed-4", "later");
        });
  }

  @Test
  void anOldDiskThatResumedUnderALeaderElectsNobodyWhoLacksWhatItAcknowledged() {
    forEachSeed(
        split -> {
          split.rig.world.filter((_, to, message) -> split.stripEntries(to, message));
          split.rig.world.runFor(Duration.ofMillis(10));
          split.rig.world.heal();
          split.rig.world.runFor(Duration.ofMillis(500));
          split.restartB(split.oldB);
          split.rig.world.runFor(Duration.ofMillis(20));
          assertThat(split.all.get(split.b).standing().detail()).contains("catching up");
          split.all.kill(split.a);
          split.rig.world.filter((_, _, _) -> false);

          assertThat(split.rig.world.runUntil(() -> split.all.leader() >= 0, LONG)).isFalse();
          split.all.start(split.a);
          split.assertAllRecoverTheWrite();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFullDiskTakesACoordinatorOutOnlyUntilItHasRoomEvenIfAnotherHasDied(boolean leader) {
    forEachSeed(
        split -> {
          int full = leader ? split.a : split.b;
          split.rig.world.heal();
          split.all.disk(full).fill(true);
          split.rig.pin("while-full");
          split.rig.await(
              "the report", () -> split.all.get(full).standing().detail().contains("cannot write"));
          split.all.cutPower(split.c);
          split.all.disk(full).fill(false);

          split.rig.pin("later");

          assertThat(split.rig.leadersMap().pinnedWords()).contains("kept", "while-full", "later");
        });
  }

  @Test
  void aCrashAtAnyPointOfARejoinStartsItAgain() {
    forEachSeed(
        split -> {
          split.rig.world.heal();
          split.restartB(split.oldB);
          for (int i = 0; i < 8; i++) {
            split.rig.world.runFor(Duration.ofMillis(split.rig.world.random().nextInt(1 << i)));
            split.all.cutPower(split.b);
            split.all.start(split.b);
          }
          split.assertAllRecoverTheWrite();
        });
  }

  @Test
  void aPausedLeaderThatWasDeposedAppliesNothing() {
    forEachSeed(
        split -> {
          split.rig.world.heal();
          split.all.node(split.a).pause();
          split.rig.pin("while-paused");
          split.all.node(split.a).resume();
          split.assertAllRecoverTheWrite();
          assertThat(split.rig.leadersMap().pinnedWords()).contains("while-paused");
        });
  }

  @Test
  void emptyFoldersNeverCreateACluster() {
    var rig = new Rig(1, 3);
    for (int i = 0; i < 3; i++) {
      rig.coordinators.disk(i).replace(EMPTY);
      rig.coordinators.start(i);
    }
    assertThat(rig.tryToPin("word")).isEqualTo(new Outcome.Unknown());
    assertThat(rig.coordinators.disk(0).read()).isEmpty();
  }

  @Test
  void aRestartWithOneGoneForGoodWaitsForTheOperatorOnlyOnce() {
    forEachSeed(
        split -> {
          split.all.kill(split.c);
          split.all.start(split.b);
          split.rig.world.runFor(LONG);
          assertThat(split.all.leader()).isEqualTo(-1);
          split.rig.await(split.rig.client.coordinators().declareLost(split.c));
          split.rig.await(
              "both to work", () -> split.all.works(split.a) && split.all.works(split.b));
          split.rig.world.runFor(Duration.ofSeconds(3));
          split.all.start(split.a);
          split.rig.pin("later");
          split.rig.world.heal();
          split.all.disk(split.c).replace(EMPTY);
          split.all.start(split.c);
          split.assertAllRecoverTheWrite();
        });
  }

  @Test
  void theLastDiskStartsANewGroupOnlyOnTheOperatorsWord() {
    forEachSeed(
        split -> {
          split.rig.world.heal();
          split.all.disk(split.c).replace(EMPTY);
          split.all.start(split.c);
          split.restartB(EMPTY);
          split.rig.world.runFor(LONG);
          assertThat(split.all.leader()).isEqualTo(-1);
          split.rig.await(split.rig.client.coordinators().declareLost(split.b));
          split.rig.await(split.rig.client.coordinators().declareLost(split.c));
          split.assertAllRecoverTheWrite();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOperatorsWordCountsEvenBeforeTheSurvivorHasNoticedTheLoss(boolean leaderSurvives) {
    forEachSeed(
        split -> {
          List<Integer> lost = List.of(leaderSurvives ? split.b : split.a, split.c);
          lost.forEach(split.all::kill);
          split.rig.world.heal();
          lost.forEach(i -> split.rig.await(split.rig.client.coordinators().declareLost(i)));
          split.rig.pin("alone");
          lost.forEach(split.all::start);
          split.assertAllRecoverTheWrite();
        });
  }

  @Test
  void aWriteThatEveryCoordinatorLostComesBackFromTheServers() {
    var rig = new Rig(1, 3);
    var servers = IntStream.range(0, 3).mapToObj(rig::server).toList();
    rig.await("the layout", () -> rig.coordinators.map().laidOut());
    var backups = IntStream.range(0, 3).mapToObj(i -> rig.coordinators.disk(i).read()).toList();
    rig.pin("kept");
    rig.world.runFor(Duration.ofSeconds(1));
    for (int i = 0; i < 3; i++) {
      rig.coordinators.disk(i).replace(backups.get(i));
      rig.coordinators.start(i);
    }
    rig.await("the adoption", () -> rig.coordinators.map().pinnedWords().contains("kept"));
    rig.pin("later");
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(servers)
        .allSatisfy(s -> assertThat(s.maps().current().pinnedWords()).contains("kept", "later"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void coordinatorsCreatedAgainNeverLayOutServersThatHoldListings(boolean serversRestart) {
    var rig = new Rig(1, 3);
    IntStream.range(0, 3).forEach(rig::server);
    rig.await("the layout", () -> rig.coordinators.map().laidOut());
    rig.world.runFor(Duration.ofSeconds(1));
    var groups = rig.coordinators.map().groups();
    for (int i = 0; i < 3; i++) {
      rig.coordinators.disk(i).replace(EMPTY);
      Coordinator.create(rig.cluster, i, rig.coordinators.disk(i));
      rig.coordinators.start(i);
      if (serversRestart) {
        rig.server(i, true);
      }
    }
    rig.client.node().crash(false);
    rig.world.runFor(LONG);

    assertThat(rig.leadersMap().groups()).isEqualTo(serversRestart ? List.of() : groups);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderLeftWithOnlyALearnerMakesWayForARestartedVoter(boolean empty) {
    forEachSeed(
        split -> {
          split.rig.world.heal();
          split.rig.world.filter(
              (_, to, message) ->
                  to.equals(split.all.address(split.a))
                      && message.toString().matches(".*Admit\\[.*PROMOTE.*"));
          split.all.disk(split.c).replace(EMPTY);
          split.all.start(split.c);
          split.rig.world.runFor(Duration.ofSeconds(3));
          split.restartB(empty ? EMPTY : split.all.disk(split.b).read());
          split.rig.pin("with-a-learner");
          split.rig.world.filter((_, _, _) -> false);
          split.assertAllRecoverTheWrite();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void anyNumberOfCoordinatorsSurvivesAPowerLoss(int count) {
    var rig = new Rig(count, count);
    for (int round = 0; round < 3; round++) {
      rig.pin("word-" + round);
      IntStream.range(0, count).forEach(rig.coordinators::cutPower);
      IntStream.range(0, count).forEach(rig.coordinators::start);
    }
    assertThat(rig.leadersMap().pinnedWords()).hasSize(3);
  }

  @Test
  void aLateCopyOfARefusedOrderChangesNothing() {
    var rig = new Rig(1, 3);
    Address client = rig.client.node().self();
    rig.submit(new Command.CreateIndex("jobs", "{}", 0, 1));
    var late = new ArrayList<Runnable>();
    rig.world.filter(
        (from, to, message) ->
            from.equals(client) && !late.add(() -> rig.client.node().send(to, message)));
    assertThat(rig.submit(new Command.CreateIndex("refused", "{}", 0, 2)))
        .isInstanceOf(Outcome.Rejected.class);
    rig.world.filter((_, _, _) -> false);
    rig.submit(new Command.DeleteIndex(rig.leadersMap().indexes().getFirst().id()));

    late.forEach(Runnable::run);
    rig.world.runFor(LONG);
    assertThat(rig.leadersMap().indexes()).isEmpty();
  }
}
