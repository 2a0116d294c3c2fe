package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Ranges;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WritesTest {
  private static final Address ROUTER = new Address("router-0", 1);

  private final Rig rig = new Rig();

  private void loseRepliesWithVerdicts() {
    rig.world.filter(
        (_, _, message) -> message instanceof WriteReply reply && !reply.verdicts().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noWriteIsAcknowledgedBeforeEveryMemberHasSyncedIt(int slow) {
    rig.disk(slow).stallSyncs(true);
    var write = rig.send(rig.op("a", "one"));

    rig.run(3);
    assertThat(write).isNotDone();
    rig.disk(slow).stallSyncs(false);
    assertThat(written(rig.await(write)).copies()).isEqualTo(3);
  }

  /** With each follower: the entry, its sync, the commit, its release, and the clearing. */
  @Test
  void anUntimedEditTakesTenMessagesAmongTheMembersUnlessATickFallsInIt() {
    assertThat(messagesForAnEdit(Rig.untimed())).isBetween(10.0, 11.0);
  }

  /** In place of the clearing come its step and the echo of that. */
  @Test
  void aTimedOneTakesTwelve() {
    assertThat(messagesForAnEdit(rig)).isBetween(11.0, 12.0);
  }

  private static double messagesForAnEdit(Rig rig) {
    rig.put("a", "first");
    rig.run(1);
    var sent = new AtomicInteger();
    rig.world.filter(
        (_, _, message) -> {
          sent.addAndGet(message instanceof PeerMessage.GroupMessage ? 1 : 0);
          return false;
        });
    for (int edit = 0; edit < 50; edit++) {
      rig.put("a", "text" + edit);
      rig.run(0.3);
    }
    return sent.get() / 50.0;
  }

  @Test
  void aWriteFollowsALoggedOneThatTheStoreDoesNotShowYet() {
    rig.disk(rig.follower(0)).stallSyncs(true);
    var first = rig.send(rig.op("a", "one"));
    rig.run(0.5);
    var second = rig.otherRouter.write(List.of(rig.op("a", "two")));
    rig.run(0.5);
    rig.disk(rig.follower(0)).stallSyncs(false);

    assertThat(written(rig.await(first)).version()).isEqualTo(1);
    assertThat(written(rig.await(second).getFirst()).version()).isEqualTo(2);
  }

  @Test
  void aRetryUnderANewLeaderIsNotAppliedTwice() {
    loseRepliesWithVerdicts();
    var write = rig.send(rig.op("a", "one"));
    rig.until(() -> rig.stored(rig.follower(0), "a") != null);
    rig.kill(rig.leader());
    rig.heal();

    assertThat(written(rig.await(write)).version()).isEqualTo(1);
    assertThat(rig.put("a", "two").version()).isEqualTo(2);
  }

  @Test
  void aRetryAfterTheWholeGroupRestartedIsNotAppliedTwice() {
    loseRepliesWithVerdicts();
    var write = rig.send(rig.op("a", "one"));
    rig.run(0.5);
    List.of(0, 1, 2).forEach(rig::losePower);
    List.of(0, 1, 2).forEach(rig::start);
    rig.heal();

    assertThat(written(rig.await(write)).version()).isEqualTo(1);
  }

  @Test
  void aBulkThatIsLoggedInPiecesAppliesEachWriteOnceAndInOrderThroughAFailover() {
    var ops = IntStream.rangeClosed(1, 40).mapToObj(n -> rig.op("reluctant", "v" + n)).toList();
    var bulk = rig.router.write(ops);
    rig.until(() -> rig.stored(rig.follower(0), "reluctant") != null);
    assertThat(bulk).isNotDone();
    loseRepliesWithVerdicts();
    rig.run(0.5);
    rig.kill(rig.leader());
    rig.heal();

    assertThat(rig.await(bulk).stream().map(result -> written(result).version()))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 40).boxed().toList());
    assertThat(rig.get("reluctant")).isEqualTo("v40");
  }

  @Test
  void writesThatArePassedOverAreAppliedOnceAndBeforeLaterOnesToTheirIds() {
    var ops = IntStream.range(0, 60).mapToObj(n -> rig.op("reluctant" + n % 7, "v" + n)).toList();

    assertThat(rig.await(rig.router.write(ops)).stream().map(result -> written(result).version()))
        .containsExactlyElementsOf(LongStream.range(0, 60).map(n -> 1 + n / 7).boxed().toList());
    assertThat(rig.get("reluctant3")).isEqualTo("v59");
  }

  @Test
  void bulksThatHaveToWaitHoldUpNoSmallRequest() {
    var ops = IntStream.range(0, 100).mapToObj(n -> rig.op("held" + n, "x".repeat(3_000))).toList();
    var bulks = IntStream.range(0, 4).mapToObj(_ -> rig.router.write(ops)).toList();

    assertThat(rig.time(() -> rig.put("a", "one"))).isLessThan(Duration.ofSeconds(1));
    assertThat(bulks).noneMatch(bulk -> bulk.isDone());
  }

  @Test
  void aWriteThatFindsNoRoomForTenSecondsIsRefusedAndNeverApplied() {
    var results = new ArrayList<WriteResult>();

    Duration took =
        rig.time(() -> results.addAll(rig.await(rig.router.write(List.of(rig.op("held", "x"))))));

    assertThat(took).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(11));
    assertThat(results)
        .singleElement()
        .isInstanceOfSatisfying(
            WriteResult.Failed.class, failed -> assertThat(failed.status()).isEqualTo(429));
    assertThat(rig.server(rig.leader()).store().get(0, rig.indexId(), Hashes.of("held"), "held"))
        .isNull();
  }

  @Test
  void writesThatWaitOrArePassedOverTravelOnce() {
    var sent = new ArrayList<String>();
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof ClientMessage.WriteAttempt attempt) {
            attempt.parts().forEach(part -> part.ops().forEach(op -> sent.add(op.id())));
          }
          return false;
        });
    List<String> ids = List.of("reluctant1", "reluctant2", "reluctant3", "reluctant4", "held");

    rig.await(rig.router.write(ids.stream().map(id -> rig.op(id, "x")).toList()));

    assertThat(sent).isEqualTo(ids);
    assertThat(rig.get("reluctant4")).isEqualTo("x");
  }

  @Test
  void aBulkThatGetsRoomInDropsGoesOnUntilOneDeadline() {
    var ops = IntStream.range(0, 200).mapToObj(n -> rig.op("rationed" + n, "x")).toList();
    var bulk = rig.router.write(ops);

    rig.run(119);
    assertThat(bulk).isNotDone();
    rig.run(3);
    List<WriteResult> results = bulk.resultNow();
    written(results.get(100));
    assertThat(results.getLast()).isEqualTo(WriteErrors.refused(0, ClientMessage.Obstacle.UNEVEN));
    assertThat(rig.get("rationed199")).isEqualTo("absent");
  }

  @Test
  void deletesOfLargeListingsAreLoggedAFewAtATime() {
    List<String> ids = IntStream.range(0, 8).mapToObj(n -> "large" + n).toList();
    ids.forEach(id -> rig.put(id, "x".repeat(300_000)));
    var pieces = new ArrayList<Integer>();
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof WriteReply reply) {
            for (var verdict : reply.verdicts()) {
              if (verdict instanceof ClientMessage.Verdict.Done done) {
                pieces.add(done.receipt().items().size());
              }
            }
          }
          return false;
        });

    var deletes = ids.stream().map(id -> WriteOp.delete(rig.indexId(), 1, id, Condition.NONE));
    rig.await(rig.router.write(deletes.toList())).forEach(Rig::written);

    assertThat(pieces).containsExactly(2, 2, 2, 2);
  }

  @Test
  void repeatedMessagesApplyNothingTwice() {
    rig.world.weather(
        new SimWorld.Weather(Duration.ofMillis(2), 0.1, Duration.ofMillis(300), 0.05, 0.5));

    for (int version = 1; version <= 50; version++) {
      assertThat(rig.put("a", "v" + version).version()).isEqualTo(version);
    }
  }

  @Test
  void withOneMachineLeftAWriteIsRefusedAndNeverAppears() {
    rig.put("a", "one");
    List<Integer> followers = List.of(rig.follower(0), rig.follower(1));
    followers.forEach(rig::kill);
    rig.run(3);

    assertThat(status(rig.write(rig.op("a", "two")))).isEqualTo(503);
    assertThat(rig.get("a")).isEqualTo("one");
    followers.forEach(rig::start);
    rig.settle();
    assertThat(rig.get("a")).isEqualTo("one");
  }

  @Test
  void aWriteThatNoServerCouldBeReachedForIsRefused() {
    List.of(0, 1, 2).forEach(rig::kill);

    assertThat(status(rig.write(rig.op("a", "one")))).isEqualTo(503);
  }

  @Test
  void aWriteThatWasLoggedButNotCommittedHasAnUnknownOutcome() {
    rig.put("a", "one");
    rig.kill(rig.follower(0));
    rig.kill(rig.follower(1));

    assertThat(status(rig.write(rig.op("a", "two")))).isEqualTo(500);
    assertThat(rig.get("a")).as("on one machine, it is not shown").isEqualTo("one");
  }

  @Test
  void aTimedOutWriteIsNeverOrderedAfterALaterOne() {
    rig.put("a", "one");
    var held = new ArrayList<Message>();
    rig.world.filter(
        (from, _, message) -> from.equals(ROUTER) && message.bulky() && held.add(message));
    assertThat(status(rig.write(rig.op("a", "timed out")))).isEqualTo(500);
    rig.heal();

    written(rig.await(rig.otherRouter.write(List.of(rig.op("a", "later")))).getFirst());
    SimNode courier = rig.world.boot(new Address("courier", 1));
    held.forEach(message -> courier.send(rig.address(rig.leader()), message));
    rig.run(1);

    assertThat(held).isNotEmpty();
    assertThat(rig.get("a")).isEqualTo("later");
  }

  @Test
  void aBulkResentThroughAnotherRouterLeavesEachListingOnce() {
    List<WriteOp> bulk =
        IntStream.range(0, 20)
            .mapToObj(i -> rig.op("id" + i, "text", new Condition.External(3, false)))
            .toList();
    loseRepliesWithVerdicts();
    rig.router.write(bulk);
    rig.run(0.5);
    rig.heal();
    rig.world.isolate(ROUTER);

    assertThat(rig.await(rig.otherRouter.write(bulk))).allMatch(result -> status(result) == 409);
    rig.settle();
    assertThat(rig.server(0).index().searchable(0))
        .hasSize(20)
        .allMatch(each -> each.version() == 3);
  }

  @Test
  void aLaggingIndexSlowsAcknowledgementsAndKeepsAnswering() {
    int slow = rig.follower(0);
    rig.server(slow).index().stall(true);
    var write = rig.send(rig.op("a", "one"));

    rig.run(4);
    assertThat(write).isNotDone();
    assertThat(rig.canAnswer(slow, 0)).isTrue();
    rig.server(slow).index().resume();
    written(rig.await(write));
  }

  /** Where edits are timed, a write waits that long only for an index that has no room. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowIndexGetsNobodyEvictedAndLaterWritesAreRefusedAsOverload(boolean timed) {
    Rig rig = timed ? this.rig : Rig.untimed();
    if (timed) {
      rig.server(1).index().fillUp();
    } else {
      rig.server(1).index().crawl();
    }
    var first = rig.send(rig.op("a", "one"));
    rig.run(4);

    assertThat(status(rig.write(rig.op("b", "one")))).isEqualTo(429);
    assertThat(rig.group().epoch()).isEqualTo(1);
    rig.server(1).index().resume();
    written(rig.await(first));
    assertThat(rig.get("b")).isEqualTo("absent");
  }

  @Test
  void anIndexThatHasStoppedTakesItsServerOut() {
    Rig untimed = Rig.untimed();
    untimed.server(untimed.leader()).index().stall(true);

    assertThat(untimed.put("a", "one").copies()).isEqualTo(2);
  }

  @Test
  void soItDoesThoughTheWriteNoLongerWaitsForThat() {
    int stopped = rig.leader();
    rig.server(stopped).index().stall(true);
    Duration waited = rig.time(() -> rig.put("a", "one"));
    assertThat(rig.canAnswer(stopped, 0)).isFalse();
    rig.world.runFor(Duration.ofSeconds(35).minus(waited));

    assertThat(rig.group().inSyncServers()).doesNotContain(stopped);
    assertThat(rig.put("b", "one").copies()).isEqualTo(2);
  }

  @Test
  void aServerWhoseIndexLacksAWriteForTwoSecondsStopsAnswering() {
    int slow = rig.follower(0);
    rig.server(slow).index().stall(false);
    rig.put("a", "one");

    rig.run(1.9);
    assertThat(rig.canAnswer(slow, 0)).isTrue();
    rig.run(0.1);
    assertThat(rig.canAnswer(slow, 0)).isFalse();
    rig.server(slow).index().resume();
    rig.run(0.5);
    assertThat(rig.canAnswer(slow, 0)).isTrue();
  }

  @Test
  void aWriteIsRefusedByALeaderThatKnowsALaterMapping() {
    rig.coordinator.apply(new Command.UpdateIndex(rig.indexId(), 1, "{ }"));
    rig.run(0.1);

    assertThat(rig.write(rig.op("a", "one")))
        .isInstanceOfSatisfying(
            WriteResult.Failed.class, failed -> assertThat(failed.isIndexChange()).isTrue());
    assertThat(rig.get("a")).isEqualTo("absent");
    written(rig.write(rig.op("a", "one", Condition.NONE, 2)));
  }

  @Test
  void aDeleteThroughAnAliasThatMayHaveMovedIsRefused() {
    rig.put("a", "one");
    rig.coordinator.apply(new Command.UpdateIndex(rig.indexId(), 1, "{ }"));
    rig.run(0.1);

    WriteOp delete = WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE);
    assertThat(rig.write(delete))
        .isInstanceOfSatisfying(
            WriteResult.Failed.class, failed -> assertThat(failed.isIndexChange()).isTrue());
    assertThat(rig.get("a")).isEqualTo("one");
    written(rig.write(WriteOp.delete(rig.indexId(), 2, "a", Condition.NONE)));
  }

  @Test
  void aListingOfANewIndexIsNotReportedAbsentToAReaderOfTheOld() {
    long old = rig.indexId();
    rig.coordinator.apply(new Command.DeleteIndex(old));
    rig.createIndex();
    rig.put("a", "one");

    var read = rig.router.read(old, List.of("a"), Duration.ofSeconds(5));
    rig.run(0.1);

    assertThat(read).isCompletedWithValue(List.of(ReadResult.UNCONFIRMED));
  }

  @Test
  void aRefreshWaitsForAnEarlierWriteToAnotherGroup() {
    var wide = new Rig(6, 8, 1);
    var others = new ArrayList<>(wide.map().groupOf(Hashes.of("earlier")).inSyncServers());
    others.removeAll(wide.map().groupOf(Hashes.of("a")).inSyncServers());
    var lagging = wide.server(others.getFirst()).index();
    lagging.stall(false);
    wide.put("earlier", "one");
    wide.put("a", "two");
    var refreshed = wide.router.refreshAfter(List.of(), List.of("a"));

    wide.run(0.5);
    assertThat(refreshed).isNotDone();
    lagging.resume();
    assertThat(wide.await(refreshed)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWritesRefreshNamesAnotherGroupThatIsDownAndDoesNotWaitForIt(boolean frozen) {
    var wide = new Rig(12, 24, 1);
    List<Integer> own = wide.map().groupOf(Hashes.of("a")).inSyncServers();
    List<Integer> down =
        wide.map().groups().stream()
            .map(Group::inSyncServers)
            .filter(servers -> Collections.disjoint(servers, own))
            .findFirst()
            .orElseThrow();
    down.forEach(frozen ? server -> wide.server(server).node().pause() : wide::kill);
    wide.run(14);
    wide.put("a", "one");

    var first = wide.router.refreshAfter(List.of(), List.of("a"));
    wide.run(frozen ? 2 : 0.3);
    var next = wide.router.refreshAfter(List.of(), List.of("a"));
    wide.run(0.3);

    assertThat(List.of(first, next))
        .allSatisfy(each -> assertThat(each.getNow(List.of())).hasSameSizeAs(down));
  }

  @Test
  void aRefreshWaitsForEveryMember() {
    rig.server(1).index().stall(false);
    rig.put("a", "one");
    var refreshed = rig.router.refreshAll(List.of());

    rig.run(1);
    assertThat(refreshed).isNotDone();
    rig.server(1).index().resume();
    assertThat(rig.await(refreshed)).isEmpty();
    assertThat(List.of(0, 1, 2))
        .allMatch(each -> rig.server(each).index().searchable(0).size() == 1);
  }

  @Test
  void aRefreshDoesNotWaitForAnEvictedServer() {
    rig.server(1).node().pause();

    assertThat(rig.time(() -> assertThat(rig.await(rig.router.refreshAll(List.of()))).isEmpty()))
        .isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void aScanGivesEveryListingOnceWithAServerDown() {
    var wide = new Rig(5, 7, 2);
    List<String> ids = wide.load("id", 100);
    wide.delete("id0", Condition.NONE);
    wide.kill(1);

    var found = new ArrayList<String>();
    int groups = wide.map().groups().size();
    for (int group = 0; group < groups; group++) {
      long last = Ranges.equal(groups).lastHash(group);
      for (Long from = Ranges.equal(groups).firstHash(group); from != null; ) {
        ScanPage page = wide.await(wide.router.scan(wide.indexId(), from, last, 6));
        page.withoutTombstones().listings().forEach(listing -> found.add(listing.id()));
        from = page.next();
      }
    }

    assertThat(found).containsExactlyInAnyOrderElementsOf(ids.subList(1, 100));
  }
}
