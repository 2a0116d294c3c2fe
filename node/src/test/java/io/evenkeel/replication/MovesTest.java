package io.evenkeel.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.store.Owner;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovesTest {
  private final Rig rig = new Rig();

  private Owner owner(String id) {
    return requireNonNull(rig.stored(rig.leader(), id)).owner();
  }

  private int elsewhere(String id) {
    return (owner(id).server() + 1) % 3;
  }

  private CompletableFuture<Integer> move(String id, int target) {
    return rig.server(rig.leader())
        .replication()
        .move(0, List.of(new Move(rig.indexId(), id, target)));
  }

  private void setMembers(List<Integer> members) {
    assertThat(rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), members)))
        .isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void theLeaderLearnsWhileAnyMemberIsShortOfCores() {
    Mover mover = rig.server(rig.leader()).replication();
    assertThat(mover.headroom(0)).isEqualTo(1);

    rig.server(rig.follower(1)).node().delayTimers(Duration.ofMillis(5));
    rig.run(2);
    assertThat(mover.headroom(0)).isEqualTo(Headroom.LEAST);

    rig.server(rig.follower(1)).node().delayTimers(Duration.ZERO);
    rig.run(9);
    assertThat(mover.headroom(0)).isEqualTo(1);
  }

  @Test
  void aGenerationIsPublishedOnlyOnceEveryMemberCanSearchBothRoles() {
    rig.put("a", "one");
    int from = owner("a").server();
    int to = elsewhere("a");
    rig.server(rig.follower(1)).index().stall(false);
    var moved = move("a", to);

    rig.run(3);
    assertThat(rig.group().generation()).isZero();
    assertThat(rig.await(move("a", from))).as("one batch at a time").isZero();
    rig.server(rig.follower(1)).index().resume();
    assertThat(rig.await(moved)).isEqualTo(1);
    assertThat(rig.group().generation()).isEqualTo(1);
    assertThat(owner("a")).isEqualTo(new Owner(to, from, 1));
    assertThat(rig.server(0).replication().moved(0)).isEqualTo(1);
  }

  @Test
  void editsDeletesAndRecreationDuringAMoveKeepBothRoles() {
    rig.put("a", "one");
    Owner moving = owner("a").movedTo(elsewhere("a"), 1);
    List.of(0, 1, 2).forEach(rig::cutFromCoordinators);
    move("a", moving.server());

    rig.put("a", "two");
    assertThat(owner("a")).isEqualTo(moving);
    rig.delete("a", Condition.NONE);
    assertThat(owner("a")).isEqualTo(moving);
    rig.put("a", "three");
    assertThat(owner("a")).isEqualTo(moving);
  }

  @Test
  void aDeletedIdIsPlacedAnewOnceNoSearchThatFoundItCanStillBeAnswered() {
    rig.put("fickle", "one");
    Owner first = owner("fickle");
    long whileItLived = rig.map().version();
    rig.delete("fickle", Condition.NONE);
    rig.run(0.5);
    rig.put("fickle", "two");
    assertThat(owner("fickle")).isEqualTo(first);

    rig.delete("fickle", Condition.NONE);
    rig.run(8);
    rig.put("fickle", "three");

    assertThat(owner("fickle")).isEqualTo(Owner.of((first.server() + 1) % 3));
    assertThat(List.of(0, 1, 2))
        .noneMatch(id -> rig.server(id).replication().canAnswer(0, rig.indexId(), whileItLived))
        .allMatch(id -> rig.canAnswer(id, 0));
  }

  @Test
  void anIdThatIsBackSoonerIsPlacedAnewForTheMapsThatCannotFindTheOldListing() {
    rig.put("fickle", "one");
    Owner first = owner("fickle");
    long whileItLived = rig.map().version();
    rig.delete("fickle", Condition.NONE);
    rig.run(2);
    rig.put("fickle", "two");

    Owner second = owner("fickle");
    assertThat(second.at(0)).isEqualTo(first.server());
    assertThat(second.at(rig.group().generation())).isEqualTo((first.server() + 1) % 3);
    assertThat(List.of(0, 1, 2))
        .allMatch(id -> rig.server(id).replication().canAnswer(0, rig.indexId(), whileItLived));

    rig.delete("fickle", Condition.NONE);
    rig.run(2);
    rig.put("fickle", "three");
    assertThat(owner("fickle")).as("while the first map may be searched").isEqualTo(second);
  }

  @Test
  void aDeletedIdKeepsItsServerForAsLongAsNoNewerMapCanBeMade() {
    rig.put("fickle", "one");
    Owner first = owner("fickle");
    List.of(0, 1, 2).forEach(rig::cutFromCoordinators);
    rig.delete("fickle", Condition.NONE);
    rig.run(60);

    rig.put("fickle", "two");

    assertThat(owner("fickle")).isEqualTo(first);
  }

  @Test
  void aDeleteOfAnUnknownIdDoesNotDecideWhereItGoes() {
    rig.put("fickle", "one");
    rig.delete("fickle-unknown", Condition.NONE);
    int hashed = owner("fickle-unknown").server();

    rig.put("fickle-unknown", "one");

    assertThat(owner("fickle-unknown").server()).isNotEqualTo(hashed);
  }

  @Test
  void aCommittedBatchFinishesWhoeverCrashesAndItsGenerationIsNotReused() {
    rig.put("a", "one");
    rig.put("b", "one");
    List.of(0, 1, 2).forEach(rig::cutFromCoordinators);
    move("a", elsewhere("a"));
    rig.run(1);
    List.of(0, 1, 2).forEach(rig::losePower);
    rig.heal();
    List.of(0, 1, 2).forEach(rig::start);
    rig.settle();

    assertThat(rig.group().generation()).isEqualTo(1);
    assertThat(rig.await(move("b", elsewhere("b")))).isEqualTo(1);
    assertThat(owner("b").generation()).isEqualTo(2);
  }

  @Test
  void aListingStaysPutWhileAMapThatNeedsItsPreviousOwnerMayBeSearched() {
    rig.put("a", "one");
    long beforeMoves = rig.map().version();
    rig.await(move("a", elsewhere("a")));

    rig.world.runFor(MapSource.KEPT);
    assertThat(rig.await(move("a", elsewhere("a")))).isZero();
    assertThat(rig.server(0).replication().canAnswer(0, rig.indexId(), beforeMoves)).isTrue();
    rig.run(1.1);
    assertThat(rig.await(move("a", elsewhere("a")))).isEqualTo(1);
    assertThat(List.of(0, 1, 2))
        .noneMatch(
            server -> rig.server(server).replication().canAnswer(0, rig.indexId(), beforeMoves))
        .allMatch(server -> rig.canAnswer(server, 0));
  }

  @Test
  void aNewMemberGetsListingsOnlyWhenNoSearchableMapLacksIt() {
    rig.start(3);
    setMembers(List.of(rig.leader(), rig.follower(0), 3));
    rig.until(() -> rig.group().owners().contains(3));
    long withoutIt = rig.map().version() - 1;

    rig.run(4);
    assertThat(rig.load("early", 30)).noneMatch(id -> owner(id).server() == 3);
    assertThat(rig.await(move("early0", 3))).isZero();
    rig.run(3);
    assertThat(rig.load("late", 30)).anyMatch(id -> owner(id).server() == 3);
    assertThat(rig.server(rig.leader()).replication().canAnswer(0, rig.indexId(), withoutIt))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLeavingOwnerIsDroppedOnceItsListingsAndTombstonesHaveMoved(int leaver) {
    List<String> ids = rig.load("id", 60);
    ids.subList(0, 15).forEach(id -> rig.delete(id, Condition.NONE));
    ids.subList(15, 30).forEach(id -> rig.delete(id, new Condition.External(9, false)));
    rig.start(3);
    setMembers(rig.group().members().stream().map(each -> each == leaver ? 3 : each).toList());
    rig.run(15);
    assertThat(rig.group().owners()).contains(leaver);
    assertThat(ids.subList(0, 30)).noneMatch(id -> owner(id).server() == leaver);

    List<Move> moves =
        ids.stream()
            .filter(id -> owner(id).server() == leaver)
            .map(id -> new Move(rig.indexId(), id, 3))
            .toList();
    assertThat(rig.await(rig.server(rig.leader()).replication().move(0, moves)))
        .isEqualTo(moves.size());
    while (rig.group().involves(leaver)) {
      assertThat(rig.time(() -> rig.put("id59", "text"))).isLessThan(Duration.ofMillis(400));
    }
    rig.run(31);
    assertThat(rig.server(leaver).store().groups()).isEmpty();
    rig.settle();
  }

  @Test
  void aFewDeletesChangeTheMapSeldomUnlessAnIdComesBack() {
    rig.load("id", 1280);
    rig.put("fickle", "one");
    rig.delete("id0", Condition.NONE);
    rig.run(10);
    assertThat(rig.group().generation()).isZero();
    rig.run(12);
    assertThat(rig.group().generation()).isEqualTo(1);

    rig.delete("fickle", Condition.NONE);
    rig.put("fickle", "back");
    rig.run(2);
    assertThat(rig.group().generation()).isEqualTo(2);
  }

  @Test
  void oldTombstonesLoseTheirOwnersAndKeepTheirVersions() {
    List<String> ids = rig.load("id", 600);
    rig.await(
        rig.router.write(
            ids.stream()
                .skip(2)
                .map(id -> WriteOp.delete(rig.indexId(), 1, id, Condition.NONE))
                .toList()));
    rig.delete("id1", new Condition.External(9, false));
    rig.run(3);
    assertThat(ids)
        .as("while a search may find them")
        .noneMatch(id -> owner(id).server() == Owner.NOBODY);

    rig.run(18);
    assertThat(ids.subList(1, 600)).allMatch(id -> owner(id).server() == Owner.NOBODY);
    assertThat(owner("id0").server()).isIn(0, 1, 2);
    for (int server = 0; server < 3; server++) {
      for (boolean lasting : List.of(false, true)) {
        assertThat(rig.server(server).store().tombstones(0, rig.indexId(), lasting, 0, 9))
            .isEmpty();
      }
    }
    assertThat(rig.await(move("id2", 0))).isZero();

    rig.delete("id2", Condition.NONE);
    rig.put("id1", "back");
    rig.put("id2", "back");
    assertThat(List.of("id1", "id2"))
        .allMatch(id -> rig.group().owners().contains(owner(id).server()))
        .map(id -> requireNonNull(rig.stored(rig.leader(), id)).version())
        .containsExactly(10L, 4L);
    rig.settle();
  }

  @Test
  void aTombstoneLeavesAFormerMemberThoughItsIdIsDeletedWithoutAPause() {
    IntStream.range(0, 3).forEach(server -> rig.disk(server).syncTime(Duration.ofMillis(20)));
    rig.put("a", "one");
    rig.delete("a", Condition.NONE);
    int leaver = owner("a").server();
    rig.start(3);
    setMembers(rig.group().members().stream().map(each -> each == leaver ? 3 : each).toList());

    for (int router = 2; router < 10; router++) {
      rig.run(0.003);
      keepDeleting("a", rig.router("router-" + router, MemoryBudget.ofHeap()));
    }
    rig.run(12);

    assertThat(owner("a").server()).isNotEqualTo(leaver);
  }

  private void keepDeleting(String id, DocumentClient router) {
    var _ =
        router
            .write(List.of(WriteOp.delete(rig.indexId(), 1, id, Condition.NONE)))
            .thenRun(() -> keepDeleting(id, router));
  }

  @Test
  void aLostMemberIsReplacedAndGetsNoNewListingsMeanwhile() {
    List<String> ids = rig.load("id", 200);
    int lost = rig.follower(0);
    int other = rig.follower(1);
    rig.kill(lost);
    rig.run(4);
    assertThat(rig.load("new", 30)).noneMatch(id -> owner(id).server() == lost);

    rig.start(3);
    setMembers(List.of(rig.leader(), other, 3));
    rig.settle();
    assertThat(ids).allMatch(id -> rig.stored(3, id) != null);
  }
}
