package io.evenkeel.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may answer reads and searches, and until when. */
class LeasesTest {
  private final Rig rig = new Rig();

  @Test
  void aLeaderCutOffFromItsPeersButNotFromClientsAcknowledgesNothingAndShowsNothingStale() {
    int old = rig.leader();
    rig.put("a", "one");
    rig.cutBothWays(old, rig.follower(0));
    rig.cutBothWays(old, rig.follower(1));
    rig.cutFromCoordinators(old);

    WriteResult.Written edit = rig.put("a", "two");

    assertThat(rig.leader()).isNotEqualTo(old);
    assertThat(edit.term()).isGreaterThan(1);
    assertThat(rig.canAnswer(old, 0)).isFalse();
    assertThat(rig.get("a")).isEqualTo("two");
    rig.heal();
    rig.settle();
    assertThat(requireNonNull(rig.stored(old, "a")).version()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNewSetCommitsNothingUntilTheRemovedMembersLeaseHasEnded(int removed) {
    rig.put("a", "one");
    rig.world.isolate(rig.address(removed));
    rig.cutFromCoordinators(removed);
    int survivor = (removed + 1) % 3;
    rig.send(rig.op("a", "two"));

    rig.until(() -> rig.group().inSync().size() == 2);
    assertThat(rig.canAnswer(removed, 0)).as("it does not know yet").isTrue();
    rig.until(() -> requireNonNull(rig.stored(survivor, "a")).version() == 2);
    assertThat(rig.canAnswer(removed, 0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noChangeOfTheMapCountsAsSpreadWhileARemovedMemberCanAnswer(int removed) {
    rig.world.isolate(rig.address(removed));
    rig.cutFromCoordinators(removed);
    rig.until(() -> rig.group().inSync().size() == 2);
    assertThat(rig.canAnswer(removed, 0)).as("it does not know yet").isTrue();

    rig.await(
        Futures.all(
            rig.group().inSyncServers().stream()
                .map(id -> rig.server(id).replication().outwaitRemoved(rig.map().version()))
                .toList()));

    assertThat(rig.canAnswer(removed, 0)).isFalse();
  }

  @Test
  void heartbeatsRenewNoLeaseForAMemberThatHasNotHeardOfItsRemoval() {
    int removed = rig.follower(0);
    rig.freezeMap(removed);
    List<Replica> rest =
        rig.group().inSync().stream().filter(replica -> replica.server() != removed).toList();
    rig.coordinator.apply(new Command.ChangeGroup(0, 1, rig.leader(), rest, false));
    rig.run(0.1);

    rig.put("a", "one");
    assertThat(rig.canAnswer(removed, 0)).isFalse();
  }

  @Test
  void aServerDeclaredLostBehindAPartitionStillCountsAsGrantingLeases() {
    int loner = rig.leader();
    int lost = rig.follower(0);
    int stranded = rig.follower(1);
    rig.start(3);
    for (int other : List.of(lost, stranded)) {
      rig.cutFromCoordinators(other);
      rig.freezeMap(other);
      rig.cutBothWays(other, loner);
    }
    rig.coordinator.apply(new Command.DeclareLost(lost));
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(loner, 3)));

    rig.until(() -> rig.group().inSyncServers().contains(3));
    assertThat(rig.canAnswer(stranded, 0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRunThatWasReplacedBehindAPartitionStillCountsAsGrantingLeases(int replaced) {
    int loner = rig.leader();
    List<Integer> far = List.of(rig.follower(0), rig.follower(1));
    rig.put("a", "one");
    rig.start(3);
    for (int other : far) {
      rig.cutFromCoordinators(other);
      rig.freezeMap(other);
      rig.cutBothWays(other, loner);
    }
    for (int other : far.subList(0, replaced)) {
      Command.RegisterServer first = FirstAssignment.exampleServer(other);
      rig.coordinator.apply(
          new Command.RegisterServer(
              first.name(),
              new Address("elsewhere", other),
              first.machine(),
              first.zone(),
              Replica.bootId(7, 1)));
    }
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(loner, 3)));

    rig.until(() -> rig.group().inSyncServers().contains(3));
    assertThat(far).noneMatch(other -> rig.canAnswer(other, 0));
  }

  @Test
  void aRemovedMembersLeaseIsHonouredAfterItsGrantorsRestart() {
    int removed = rig.follower(0);
    List<Integer> rest = List.of(rig.leader(), rig.follower(1));
    rig.put("a", "one");
    rig.server(removed).node().pause();
    rig.until(() -> rig.group().inSync().size() == 2);
    rest.forEach(rig::start);

    rig.until(
        () -> rest.stream().allMatch(id -> rig.group().inSync().contains(rig.server(id).self())));

    assertThat(rig.canAnswer(removed, 0)).isFalse();
    rig.put("a", "two");
  }

  @Test
  void soIsThatOfAHolderThatWasDeclaredLostWhileItRan() {
    int lost = rig.follower(0);
    List<Integer> rest = List.of(rig.leader(), rig.follower(1));
    rig.server(lost).node().pause();
    rig.coordinator.apply(new Command.DeclareLost(lost));
    rest.forEach(rig::start);
    // The indexes report progress all the time, so also while the recovery is being proposed.
    for (int id : rest) {
      rig.server(id).node().every(Duration.ofNanos(200_000), rig.server(id).index()::stepSoon);
    }

    rig.until(
        () -> rest.stream().allMatch(id -> rig.group().inSync().contains(rig.server(id).self())));

    assertThat(rig.canAnswer(lost, 0)).isFalse();
  }

  @Test
  void aMemberThatWakesFromAPauseAnswersNothingUntilItHasCaughtUp() {
    int sleeper = rig.follower(0);
    rig.put("a", "one");
    rig.server(sleeper).node().pause();
    rig.delete("a", Condition.NONE);
    rig.run(2);
    rig.server(sleeper).node().resume();
    rig.world.invariant(
        () ->
            assertThat(
                    rig.canAnswer(sleeper, 0)
                        && !rig.server(sleeper).index().searchable(0).isEmpty())
                .isFalse());

    rig.settle();
  }

  @Test
  void aWriteThatWasShownStaysShownWhenTheLeaderFreezesBeforeTellingOfItsCommit() {
    rig.put("a", "one");
    rig.put("b", "one");
    rig.world.filter(
        (_, _, message) -> message instanceof Append append && append.entries().isEmpty());
    rig.send(rig.op("a", "two"));
    rig.run(0.1);
    // A follower shows it only if the leader is the first to answer its poll.
    assertThat(Stream.generate(() -> rig.get("a")).limit(20).anyMatch("two"::equals))
        .as("the leader has committed it")
        .isTrue();
    rig.server(rig.leader()).node().pause();

    assertThat(rig.get(rig.otherRouter, "a")).isEqualTo("two");
    assertThat(rig.get("b")).isEqualTo("one");
    rig.heal();
    rig.run(3);
    assertThat(rig.get("a")).isEqualTo("two");
  }

  @Test
  void aFollowerThatMissedACommitScansNoOlderVersionThanWasShown() {
    rig.put("a", "1");
    rig.run(3);
    var behind = rig.server(rig.follower(0)).node();
    rig.world.filter(
        (_, to, message) ->
            to.equals(behind.self())
                && message instanceof Append append
                && append.entries().isEmpty());
    rig.send(rig.op("a", "2"));
    rig.run(0.02);
    assertThat(rig.get("a")).isEqualTo("2");

    var request = new ClientMessage.ScanGroup(0, rig.indexId(), 0, -1, 10);
    ScanPage page = rig.await(behind.calls().call(behind.self(), request, Duration.ofSeconds(1)));

    assertThat(Rig.text(new ReadResult.Found(page.listings().getFirst()))).isEqualTo("2");
  }

  @Test
  void aScanShowsNoWriteThatALaterReadCouldTakeBack() {
    rig.put("a", "1");
    rig.world.filter(
        (_, _, message) -> message instanceof Append append && append.entries().isEmpty());
    rig.send(rig.op("a", "2"));
    rig.run(0.1);
    ScanPage page = rig.await(rig.router.scan(rig.indexId(), 0, -1, 10));

    rig.server(rig.leader()).node().pause();

    String scanned = Rig.text(new ReadResult.Found(page.listings().getFirst()));
    assertThat(List.of(scanned, rig.get("a")))
        .isIn(List.of("1", "1"), List.of("1", "2"), List.of("2", "2"));
  }

  @Test
  void theLeaderAnswersAtOnceWhileAFrozenFollowerHoldsUpAWrite() {
    for (int seed = 1; seed <= 20; seed++) {
      var each = new Rig(3, 1, seed);
      each.put("a", "one");
      each.server(each.follower(0)).node().pause();
      var write = each.send(each.op("a", "two"));

      while (!write.isDone()) {
        long startNanos = each.world.nowNanos();
        String found = each.get("a");

        assertThat(found).isIn("one", "two");
        // Once the edit is committed, a read waits for the indexes, whose steps take up to 10 ms.
        assertThat(Duration.ofNanos(each.world.nowNanos() - startNanos))
            .isLessThan(Duration.ofMillis(found.equals("one") ? 10 : 30));
      }
    }
  }

  @Test
  void aNewLeaderAnswersForIdsThatItHasLoggedWritesToWhileItWaitsOutTheOldLease() {
    rig.put("a", "one");
    rig.server(rig.leader()).node().pause();
    var write = rig.send(rig.op("a", "two"));

    while (!write.isDone()) {
      assertThat(rig.get("a")).isIn("one", "two");
    }
  }

  @Test
  void everythingCarriesOnWithoutCoordinators() {
    List.of(0, 1, 2).forEach(rig::cutFromCoordinators);
    rig.run(30);

    rig.put("a", "one");
    assertThat(rig.get("a")).isEqualTo("one");
    assertThat(List.of(0, 1, 2)).allMatch(server -> rig.canAnswer(server, 0));
  }

  @Test
  void aMajorityKeepsAnsweringWhileTheCoordinatorsElectALeaderButNotForEver() {
    List.of(0, 1, 2).forEach(rig::cutFromCoordinators);
    rig.kill(0);

    rig.run(9);
    assertThat(List.of(1, 2)).allMatch(server -> rig.canAnswer(server, 0));
    rig.run(1);
    assertThat(List.of(1, 2)).noneMatch(server -> rig.canAnswer(server, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSetFormedByAMinorityWaitsOutTheMajoritysExtendedLeases(boolean oneAtATime) {
    int loner = rig.leader();
    List<Integer> others = List.of(rig.follower(0), rig.follower(1));
    rig.put("a", "one");
    rig.start(3);
    for (int other : others) {
      rig.cutFromCoordinators(other);
      rig.cutBothWays(other, loner);
      rig.cutBothWays(other, 3);
      rig.world.cut(new Address("router-0", 1), rig.address(other));
    }
    if (oneAtATime) {
      rig.coordinator.apply(
          new Command.ChangeGroup(0, 1, loner, rig.group().inSync().subList(0, 2), false));
    }
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(loner, 3)));
    rig.run(7);
    assertThat(rig.group().inSyncServers()).containsExactly(loner);
    assertThat(others).allMatch(other -> rig.canAnswer(other, 0));

    rig.until(() -> rig.group().inSync().size() == 2);
    assertThat(others).noneMatch(other -> rig.canAnswer(other, 0));
    rig.put("a", "two");
  }
}
