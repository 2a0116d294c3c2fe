package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.CopyPiece;
import io.evenkeel.runtime.Address;
import io.evenkeel.store.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that come back, with whatever disk. */
class RejoinTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final Rig rig = new Rig();
  private final List<CopyPiece> pieces = new ArrayList<>();

  private void watchCopies() {
    rig.world.filter((_, _, message) -> message instanceof CopyPiece piece && !pieces.add(piece));
  }

  @Test
  void afterEveryServerRestartsAnIndexThatIsNotReadyHoldsUpNoOther() {
    rig.put("a", "one");
    ALL.forEach(rig::kill);
    for (int server : ALL) {
      rig.start(server);
      rig.server(server).index().addUnreadyIndex();
    }
    rig.until(() -> ALL.stream().filter(server -> rig.canAnswer(server, 0)).count() >= 2);
    rig.put("b", "two");
    assertThat(rig.get("a")).isEqualTo("one");

    ALL.forEach(server -> rig.server(server).index().resume());
    rig.settle();
  }

  @Test
  void aRefreshWaitsForAnIndexThatIsNotReadyOnlyIfItIsMeant() {
    rig.coordinator.apply(
        new Command.ChangeIndexes(
            7,
            IndexInfo.mappingVersions(rig.map().indexes()),
            new Command.ChangeIndexes.NewIndex("fairs", "{}", 0),
            Map.of(),
            List.of()));
    rig.put("a", "one");
    rig.server(0).index().addUnreadyIndex();

    assertThat(rig.await(rig.router.refreshAll(List.of("jobs")))).isEmpty();
    assertThat(rig.await(rig.router.refreshAll(List.of()))).hasSize(1);
  }

  @Test
  void aGroupThatTakesWritesWaitsForEveryIndexOfAJoiner() {
    int absent = rig.follower(0);
    rig.kill(absent);
    rig.put("a", "one");
    rig.start(absent);
    rig.server(absent).index().addUnreadyIndex();
    rig.run(20);
    assertThat(rig.group().inSyncServers()).doesNotContain(absent);

    rig.server(absent).index().resume();
    rig.settle();
  }

  @Test
  void aReplicaThatMissedADeleteCatchesUpFromTheLogAndNeverShowsTheListing() {
    int absent = rig.follower(0);
    rig.put("a", "one");
    rig.kill(absent);
    rig.delete("a", Condition.NONE);
    watchCopies();
    rig.start(absent);
    rig.settle();
    ALL.stream().filter(server -> server != absent).forEach(rig::kill);
    rig.run(3);

    assertThat(pieces).isEmpty();
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @Test
  void aReplicaThatMissedMoreThanTheLogKeepsIsCopiedWhileWritesGoOn() {
    int absent = rig.follower(0);
    List<String> doomed = rig.load("doomed", 10);
    rig.kill(absent);
    rig.run(10);
    doomed.forEach(id -> rig.delete(id, Condition.NONE));
    for (int round = 0; round < 5; round++) {
      rig.load("round" + round + "-", 100);
      rig.run(0.1);
    }
    watchCopies();
    rig.start(absent);

    for (int i = 0; rig.group().inSync().size() < 3; i++) {
      String id = "during" + i;
      assertThat(rig.time(() -> rig.put(id, "text"))).isLessThan(Duration.ofMillis(300));
    }
    rig.settle();
    assertThat(pieces).hasSizeGreaterThan(10);
  }

  @Test
  void copiesAreThrottled() {
    startBlankAfterThreeMegabytes(rig.follower(0));

    assertThat(rig.time(rig::settle)).as("3 MB at 1 MiB/s").isGreaterThan(Duration.ofMillis(3500));
  }

  @Test
  void aCopyToAServerThatIsShortOfCoresSlowsDownAndStillEnds() {
    int blank = rig.follower(0);
    startBlankAfterThreeMegabytes(blank);
    rig.server(blank).node().delayTimers(Duration.ofMillis(5));

    assertThat(rig.time(rig::settle)).isBetween(Duration.ofSeconds(24), Duration.ofSeconds(60));
  }

  @Test
  void theOnlyCopyLeftIsCopiedAtFullPaceOnBusyServers() {
    int blank = rig.follower(0);
    int lost = rig.follower(1);
    startBlankAfterThreeMegabytes(blank);
    rig.kill(lost);
    List.of(rig.leader(), blank)
        .forEach(server -> rig.server(server).node().delayTimers(Duration.ofMillis(5)));

    Duration took = rig.time(() -> rig.until(() -> rig.map().serves(blank, rig.group())));

    assertThat(took).isLessThan(Duration.ofSeconds(8));
  }

  private void startBlankAfterThreeMegabytes(int blank) {
    rig.await(
        rig.router.write(
            IntStream.range(0, 300).mapToObj(i -> rig.op("id" + i, "x".repeat(10_000))).toList()));
    rig.run(1);
    rig.load("trim", 100);
    rig.run(1);
    rig.disks.put(blank, new MemoryDisk());
    rig.start(blank);
  }

  @Test
  void aCrashHalfwayThroughACopyLeavesNothingThatCounts() {
    for (int round = 0; round < 5; round++) {
      rig.load("round" + round + "-", 100);
      rig.run(0.1);
    }
    int blank = rig.follower(0);
    rig.disks.put(blank, new MemoryDisk());
    watchCopies();
    rig.start(blank);
    rig.until(() -> pieces.size() > 10);
    assertThat(rig.contents(blank, 0)).isEmpty();
    rig.kill(blank);
    rig.start(blank);

    rig.settle();
    assertThat(rig.contents(blank, 0)).hasSize(500);
  }

  @Test
  void aReplicaRestartedJustAfterABulkCanTakeOverFromItsLeader() {
    int restarted = rig.follower(0);
    List<String> ids = rig.load("id", 50);
    rig.losePower(restarted);
    rig.start(restarted);
    rig.kill(rig.leader());
    rig.run(5);

    assertThat(rig.group().inSyncServers()).hasSize(2).contains(restarted);
    assertThat(ids).allMatch(id -> rig.get(id).startsWith(id) && rig.stored(restarted, id) != null);
    rig.put("a", "one");
  }

  @Test
  void aRestartedServerIsInSyncNowhereEvenIfTheMapStillListsItsEarlierRun() {
    int old = rig.leader();
    MemoryDisk backup = rig.disk(old).backup();
    rig.put("a", "one");
    ALL.forEach(rig::cutFromCoordinators);
    rig.disks.put(old, backup);
    rig.start(old);
    rig.world.invariant(() -> assertThat(rig.canAnswer(old, 0)).isFalse());

    for (int i = 0; i < 20; i++) {
      assertThat(rig.get("a")).isIn("one", "unconfirmed");
      rig.run(0.2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void afterAPowerLossOneCurrentDiskAmongOldAndEmptyOnesIsEnough(int current) {
    rig.put("a", "one");
    MemoryDisk old = rig.disk((current + 1) % 3).backup();
    rig.put("a", "two");
    ALL.forEach(rig::losePower);
    rig.disks.put((current + 1) % 3, old);
    rig.disks.put((current + 2) % 3, new MemoryDisk());
    ALL.stream().filter(server -> server != current).forEach(rig::start);
    rig.run(20);
    assertThat(rig.get("a")).as("until the last holder is back").isEqualTo("unconfirmed");
    assertThat(status(rig.write(rig.op("b", "one")))).isIn(503, 500);

    rig.start(current);
    rig.settle();
    assertThat(rig.get("a")).isEqualTo("two");
  }

  @Test
  void recoveryDoesNotWaitForAMemberThatWasEvictedBefore() {
    int evicted = rig.follower(0);
    rig.kill(evicted);
    rig.put("a", "one");
    List<Integer> holders = rig.group().holders();
    holders.forEach(rig::losePower);
    holders.forEach(rig::start);

    assertThat(rig.put("a", "two").version()).isEqualTo(2);
  }

  @Test
  void aLoneSurvivorThatRestartsOnAnOldDiskWaitsForTheOtherHolder() {
    int survivor = rig.leader();
    int holder = rig.follower(0);
    MemoryDisk old = rig.disk(survivor).backup();
    rig.kill(rig.follower(1));
    rig.put("a", "one");
    rig.kill(holder);
    rig.run(4);
    rig.disks.put(survivor, old);
    rig.start(survivor);
    rig.run(10);
    assertThat(rig.get("a")).isEqualTo("unconfirmed");

    rig.start(holder);
    rig.run(5);
    assertThat(rig.get("a")).isEqualTo("one");
  }

  @Test
  void declaringAHolderLostLetsTheOthersRecover() {
    rig.put("a", "one");
    ALL.forEach(rig::losePower);
    List.of(0, 1).forEach(rig::start);
    rig.run(10);

    rig.coordinator.apply(new Command.MarkServer(rig.server(2).self(), false));
    rig.coordinator.apply(new Command.DeclareLost(2));

    assertThat(rig.put("a", "two").version()).isEqualTo(2);
  }

  @Test
  void recoveryDoesNotWaitOnTheLongerLogOfAServerThatIsNoLongerAMember() {
    int alone = rig.leader();
    int holder = rig.follower(0);
    int joiner = rig.follower(1);
    rig.kill(joiner);
    rig.put("a", "one");
    rig.kill(holder);
    rig.run(4);
    MemoryDisk beforeJoining = rig.disk(alone).backup();
    rig.cutFromCoordinators(alone);
    rig.coordinator.apply(
        new Command.ChangeGroup(0, rig.group().epoch(), alone, rig.group().inSync(), false));
    rig.start(joiner);
    rig.run(2);
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(alone, holder)));
    rig.heal();
    rig.disks.put(alone, beforeJoining);
    List.of(alone, holder).forEach(rig::start);

    assertThat(rig.put("a", "two").version()).isEqualTo(2);
  }

  @Test
  void emptyDisksDoNotPassForAnEmptyGroup() {
    rig.put("a", "one");
    ALL.forEach(server -> rig.disks.put(server, new MemoryDisk()));
    ALL.forEach(rig::start);
    rig.run(20);

    assertThat(rig.get("a")).isEqualTo("unconfirmed");
  }

  @Test
  void anUncommittedEntryOfADeposedLeaderIsReplacedWhenItRejoins() {
    int old = rig.leader();
    rig.put("a", "one");
    rig.world.filter(
        (from, _, message) -> message instanceof Append && from.equals(rig.address(old)));
    rig.send(rig.op("b", "never committed"));
    rig.run(0.1);
    rig.world.isolate(new Address("router-0", 1));
    rig.kill(old);
    rig.run(25);
    rig.heal();
    rig.start(old);

    rig.settle();
    assertThat(rig.stored(old, "b")).isNull();
  }

  @Test
  void aJoinerIsNeededForCommitsBeforeItIsProposed() {
    int joiner = rig.follower(0);
    rig.kill(joiner);
    rig.run(4);
    ALL.forEach(rig::cutFromCoordinators);
    rig.start(joiner);
    rig.run(3);
    assertThat(rig.group().inSync()).hasSize(2);

    rig.disk(joiner).stallSyncs(true);
    var write = rig.send(rig.op("a", "one"));
    rig.run(3);
    assertThat(write).isNotDone();
  }

  @Test
  void aRefreshHoldsAtAMemberThatJoinsAtAnyMomentAroundIt() {
    for (int seed = 0; seed < 10; seed++) {
      var each = new Rig(3, 1, seed);
      int joiner = each.follower(0);
      each.start(joiner);
      each.run(0.1);
      for (int write = 1; !each.canAnswer(joiner, 0); write++) {
        each.put("id" + write, "text");
        assertThat(each.await(each.router.refreshAll(List.of()))).isEmpty();
        each.run(each.world.random().nextDouble(0.02));
        if (each.canAnswer(joiner, 0)) {
          assertThat(each.server(joiner).index().searchable(0)).hasSize(write);
        }
      }
    }
  }

  @Test
  void aJoinerThatDiesOnceItIsPledgedIsLetGo() {
    int joiner = rig.follower(0);
    rig.kill(joiner);
    rig.run(4);
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof Append append && append.pledge() != null) {
            rig.kill(joiner);
          }
          return false;
        });
    rig.start(joiner);
    rig.until(() -> !rig.server(joiner).node().isAlive());

    assertThat(rig.time(() -> rig.put("a", "one"))).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void theFirstMemberGetsTheLeadBack() {
    int first = rig.leader();
    rig.kill(first);
    rig.put("a", "one");
    rig.start(first);

    for (int i = 0; rig.leader() != first && i < 1000; i++) {
      assertThat(rig.time(() -> rig.put("a", "text"))).isLessThan(Duration.ofMillis(300));
    }
    assertThat(rig.leader()).isEqualTo(first);
  }

  @Test
  void aServerWhoseLongerLogLostTheRecoveryAnswersWithoutFurtherWrites() {
    int old = rig.leader();
    List<Integer> holders = List.of(rig.follower(0), rig.follower(1));
    rig.put("a", "one");
    rig.world.filter(
        (from, _, message) ->
            from.equals(rig.address(old)) && message instanceof PeerMessage.GroupMessage);
    for (int i = 0; i < 10; i++) {
      rig.send(rig.op("never committed " + i, "text"));
      rig.run(0.02);
    }
    rig.world.isolate(new Address("router-0", 1));
    ALL.forEach(rig::kill);
    var kept = holders.stream().map(server -> rig.server(server).self()).toList();
    rig.coordinator.apply(
        new Command.ChangeGroup(0, rig.group().epoch(), holders.getFirst(), kept, false));
    rig.cutFromCoordinators(old);
    holders.forEach(rig::cutFromCoordinators);
    ALL.forEach(rig::start);
    rig.run(3);
    rig.coordinator.apply(
        new Command.ChangeGroup(
            0,
            rig.group().epoch(),
            holders.getFirst(),
            List.of(rig.server(holders.getFirst()).self()),
            true));
    rig.run(60);
    rig.heal();

    rig.settle();
    assertThat(rig.get("a")).isEqualTo("one");
  }
}
