package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.superseded;
import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that are held up while a later request writes their id. No router sees a close. */
class HeldUpWritesTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void store() {
    Stream.of("a", "b").forEach(id -> written(write(rig.otherRouter, rig.op(id, "first"))));
  }

  @Test
  void anEditThatACutHeldUpDoesNotUndoADelete() {
    rig.world.holdBulk(new Address("router-0", 1), Duration.ofMillis(500));
    var edit = rig.send(arrived(rig.router, rig.op("a", "edited")));
    rig.run(0.3);
    written(write(rig.otherRouter, delete("a")));

    superseded(rig.await(edit));
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteThatWaitedInItsRouterDoesNotUndoAnEdit(boolean sameRouter) {
    WriteOp delete = arrived(rig.router, delete("a"));
    rig.run(0.3);
    written(write(sameRouter ? rig.router : rig.otherRouter, rig.op("a", "newer")));
    rig.run(10);

    superseded(rig.write(delete));
    assertThat(rig.get("a")).isEqualTo("newer");
    written(write(rig.router, delete("a")));
  }

  @Test
  void aLeaderSaysWhetherARequestIsLateWithoutWritingForIt() {
    List<WriteOp> questions =
        Stream.of("a", "b", "c")
            .map(id -> arrived(rig.router, WriteOp.delete(rig.indexId(), 1, id, Condition.NEVER)))
            .toList();
    rig.run(0.3);
    written(write(rig.otherRouter, delete("a")));

    assertThat(rig.await(rig.router.write(questions)))
        .extracting(Rig::status)
        .containsExactly(429, 409, 409);
    assertThat(rig.get("b")).isEqualTo("first");
    assertThat(rig.stored(rig.leader(), "c")).isNull();
  }

  @Test
  void aNewLeaderSupersedesOnlyTheIdsThatWereWrittenMeanwhile() {
    List<WriteOp> edits = arrivedEdits();
    rig.run(0.3);
    written(write(rig.otherRouter, delete("a")));
    rig.kill(rig.leader());
    rig.run(5);

    superseded(sendWhileOnlyTheFirstIsLate(edits));
  }

  @Test
  void aRequestThatIsMinutesOldStillUndoesNothing() {
    WriteOp edit = arrived(rig.router, rig.op("a", "edited"));
    rig.run(0.3);
    written(write(rig.otherRouter, delete("a")));
    rig.run(121);
    List<WriteOp> recent = List.of(arrived(rig.router, rig.op("b", "edited")));
    rig.run(1);
    written(write(rig.otherRouter, rig.op("c", "other")));

    assertThat(rig.write(edit)).isEqualTo(WriteErrors.LATE);
    written(rig.await(rig.router.write(recent)).getFirst());
  }

  /** Whether an edit of another id is applied is a known bug: see {@link NeedlessRefusalsTest}. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aRestartOfAllMembersForgetsNoLaterRequest(boolean deletes, boolean noop) {
    rig.run(60);
    WriteOp late = arrived(rig.router, deletes ? delete("a") : rig.op("a", "edited"));
    WriteOp untouched = arrived(rig.router, delete("b"));
    rig.run(0.3);
    if (noop) {
      settle(List.of("a"));
    } else {
      written(write(rig.otherRouter, rig.op("a", "first")));
    }
    rig.restartAll(5);

    assertThat(rig.write(late)).isEqualTo(WriteErrors.LATE);
    written(rig.write(untouched));
    assertThat(Stream.of("a", "b").map(rig::get)).containsExactly("first", "absent");
  }

  @Test
  void itRefusesNoListingThatCameOnceTheyHadStarted() {
    List.of(0, 1, 2).forEach(rig::losePower);
    rig.run(1);
    List.of(0, 1).forEach(rig::start);
    rig.run(0.1);
    rig.start(2);
    rig.run(0.1);
    WriteOp put = arrived(rig.router, rig.op("c", "new"));
    rig.settle();

    written(rig.write(put));
  }

  @Test
  void theRestOfABulkIsApplied() {
    List<WriteOp> edits = arrivedEdits();
    rig.run(0.3);
    written(write(rig.otherRouter, delete("a")));

    superseded(sendWhileOnlyTheFirstIsLate(edits));
  }

  /** Its client sends the late one again, which must not then follow the other. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5_000})
  void aLateWriteTakesItsRequestsNextToThatIdWithIt(int between) {
    var merging = new WriteOp.Arrival(rig.nowNanos(rig.router), false);
    var bulk = new ArrayList<>(List.of(arrived(rig.router, delete("a"))));
    IntStream.range(0, between)
        .forEach(n -> bulk.add(arrived(rig.router, rig.op("n" + n, "text"))));
    bulk.add(rig.op("a", "merged").arrived(merging));
    bulk.add(arrived(rig.router, rig.op("b", "edited")));
    rig.run(0.3);
    written(updateLater("newer", "{'pay': 1}"));

    List<WriteResult> results = rig.await(rig.router.write(bulk));

    assertThat(List.of(results.getFirst(), results.get(between + 1)))
        .containsOnly(WriteErrors.LATE);
    assertThat(rig.get("a")).isEqualTo("newer");
    assertThat(rig.get("b")).isEqualTo("edited");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5_000})
  void aSupersededWriteLetsNoLaterOneOfItsRequestThrough(int between) {
    WriteOp.Arrival request = now(rig.router);
    var bulk = new ArrayList<>(List.of(delete("a").arrived(request)));
    IntStream.range(0, between).forEach(n -> bulk.add(rig.op("n" + n, "text").arrived(request)));
    rig.run(0.3);
    written(write(rig.otherRouter, rig.op("a", "newer")));
    bulk.add(rig.update("a", "merged", "{'pay': 1}", request));
    bulk.add(rig.op("b", "edited").arrived(request));

    List<WriteResult> results = rig.await(rig.router.write(bulk));

    superseded(results.getFirst());
    assertThat(results.get(between + 1)).isEqualTo(WriteErrors.LATE);
    assertThat(Stream.of("a", "b").map(rig::get)).containsExactly("newer", "edited");
  }

  @Test
  void writesThatWereAllHeldUpAreAppliedInTheOrderOfTheirArrival() {
    WriteOp first = arrived(rig.otherRouter, rig.op("a", "one"));
    rig.run(1);
    WriteOp second = arrived(rig.router, rig.op("a", "two"));
    rig.run(2);

    written(rig.await(rig.otherRouter.write(List.of(first))).getFirst());
    written(rig.write(second));
    rig.run(2);
    rig.await(rig.router.write(List.of(second, second))).forEach(Rig::written);
  }

  @Test
  void aRequestThatMayHaveWaitedForItsHandshakeIsNotUndoneByAnEarlierOne() {
    rig.run(5);
    WriteOp edit = arrived(rig.router, rig.op("a", "edited"));
    rig.run(1);
    long now = rig.nowNanos(rig.otherRouter);
    var request = WriteOp.Arrival.of(new Arrived(now - 4 * Timing.SECOND, now, 1), true);
    written(rig.await(rig.otherRouter.write(List.of(delete("a").arrived(request)))).getFirst());

    assertThat(rig.write(edit)).isEqualTo(WriteErrors.LATE);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 3})
  void aRouterThatWasLongIdleGetsNoRefusalForAnEarlierRequest(double secondsInRouter) {
    written(write(rig.router, rig.op("b", "for a reading of the leader's clock")));
    rig.run(25);
    written(write(rig.otherRouter, rig.op("a", "earlier")));
    List<WriteOp> edits = arrivedEdits().reversed();
    rig.run(secondsInRouter);

    rig.await(rig.router.write(edits)).forEach(Rig::written);
  }

  @Test
  void ofWritesThatRaceTheLaterStaysAndNeitherIsRefused() {
    WriteOp edit = arrived(rig.router, rig.op("a", "edited"));
    rig.run(0.1);
    written(write(rig.otherRouter, rig.op("a", "other")));

    superseded(rig.write(edit));
    assertThat(rig.get("a")).isEqualTo("other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatNeedNotGiveWayOpensNoDoorForTheNext(boolean together) {
    WriteOp delete = arrived(rig.router, delete("a"));
    WriteOp merge =
        rig.op("a", "merged").arrived(new WriteOp.Arrival(rig.nowNanos(rig.router), false));
    rig.run(0.3);
    written(write(rig.otherRouter, rig.op("a", "newer")));

    if (!together) {
      written(rig.write(merge));
    }
    var results = rig.await(rig.router.write(together ? List.of(merge, delete) : List.of(delete)));

    assertThat(results.getLast()).isEqualTo(WriteErrors.LATE);
    assertThat(rig.get("a")).isEqualTo("merged");
  }

  @Test
  void norDoesOneWhoseAttemptWasSlowToCome() {
    WriteOp delete = arrived(rig.router, delete("a"));
    WriteOp merge =
        rig.op("a", "merged").arrived(new WriteOp.Arrival(rig.nowNanos(rig.router), false));
    written(write(rig.router, rig.op("b", "for a reading of the leader's clock")));
    rig.run(0.3);
    written(write(rig.otherRouter, rig.op("a", "newer")));
    rig.run(0.1);
    rig.world.holdBulk(new Address("router-0", 1), Duration.ofMillis(800));
    written(rig.write(merge));

    assertThat(rig.write(delete)).isEqualTo(WriteErrors.LATE);
    assertThat(rig.get("a")).isEqualTo("merged");
  }

  @Test
  void aTaskThatRewritesANewerVersionRefusesNoRequestThatCameAfterThat() {
    var task = new WriteOp.Arrival(rig.nowNanos(rig.otherRouter), false);
    rig.run(1);
    written(write(rig.router, rig.op("a", "newer")));
    List<WriteOp> edits = arrivedEdits();
    rig.run(1);
    var rewrites = Stream.of("a", "b").map(id -> rig.op(id, "same").arrived(task)).toList();
    rig.await(rig.otherRouter.write(rewrites)).forEach(Rig::written);

    rig.await(rig.router.write(edits)).forEach(Rig::written);
  }

  @Test
  void oneOverruledItemGetsNoOtherIdOfItsPartRefused() {
    long arrival = rig.nowNanos(rig.router);
    WriteOp again = arrived(rig.router, rig.op("b", "again"));
    rig.run(1);
    written(write(rig.otherRouter, rig.op("a", "newer")));
    WriteOp merge = rig.op("a", "merged").arrived(new WriteOp.Arrival(arrival, false));
    rig.await(rig.router.write(List.of(merge, again)));

    assertThat(rig.write(again)).isInstanceOf(WriteResult.Written.class);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "10001, false", "0, true"})
  void aDeleteDoesNotUndoALaterNoop(int otherNoops, boolean failover) {
    WriteOp delete = arrived(rig.router, delete("a"));
    rig.run(0.3);
    settle(List.of("a"));
    if (otherNoops > 0) {
      settle(IntStream.range(0, otherNoops).mapToObj(Integer::toString).toList());
    }
    if (failover) {
      rig.kill(rig.leader());
    }
    rig.run(5);

    assertThat(rig.write(delete)).isEqualTo(WriteErrors.LATE);
    assertThat(rig.get("a")).isEqualTo("first");
    written(write(rig.router, delete("a")));
  }

  @Test
  void aRequestsOwnWriteDoesNotRefuseItsNextUnderANewLeader() {
    WriteOp edit = arrived(rig.router, rig.op("a", "edited"));
    rig.run(1);
    written(rig.write(edit));
    rig.kill(rig.leader());

    written(rig.write(edit));
  }

  @Test
  void noNumberOfOtherWritesMakesADeleteForgotten() {
    WriteOp edit = arrived(rig.router, rig.op("a", "edited"));
    rig.run(0.3);
    written(write(rig.otherRouter, delete("a")));
    for (int number = 0; number < 15_000; number++) {
      var _ = rig.send(arrived(rig.router, rig.op("other-" + number, "text")));
    }
    rig.run(10);

    assertThat(rig.write(edit)).isEqualTo(WriteErrors.LATE);
    written(write(rig.router, rig.op("b", "edited")));
  }

  @Test
  void aNoopHoldsUpNeitherOtherIdsNorItsOwnRequest() {
    List<WriteOp> edits = arrivedEdits();
    rig.run(1);
    var own = edits.getFirst().arrival();
    written(rig.write(rig.noop("a", own)));
    settle(List.of("c"));
    rig.kill(rig.leader());

    rig.await(rig.router.write(edits)).forEach(Rig::written);
  }

  @ParameterizedTest
  @CsvSource({"0.02, absent", "0.1, absent", "0.02, newer", "0.09, newer", "0.2, newer"})
  void aWriteThatWasGivenUpQuicklyUndoesNothingEither(double patienceSeconds, String later) {
    WriteOp edit = arrived(rig.router, rig.op("a", "edited"));
    rig.node(rig.router).pause();
    rig.run(patienceSeconds);
    written(write(rig.otherRouter, later.equals("absent") ? delete("a") : rig.op("a", later)));
    rig.run(0.3 - patienceSeconds);
    rig.node(rig.router).resume();

    superseded(rig.write(edit));
    assertThat(rig.get("a")).isEqualTo(later);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.1})
  void norDoesItUndoADeleteIfItsRouterIsOnlySlow(double patienceSeconds) {
    assertASlowEditGivesWay(patienceSeconds, "absent");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.09, 0.2})
  void norAnEdit(double patienceSeconds) {
    assertASlowEditGivesWay(patienceSeconds, "newer");
  }

  private void assertASlowEditGivesWay(double patienceSeconds, String later) {
    WriteOp edit = arrived(rig.router, rig.op("a", "edited"));
    rig.run(patienceSeconds);
    written(write(rig.otherRouter, later.equals("absent") ? delete("a") : rig.op("a", later)));
    rig.run(0.1);

    WriteResult result = rig.write(edit);

    assertThat(rig.get("a")).as("the later write").isEqualTo(later);
    superseded(result);
  }

  @Test
  void anUpdateIsMergedWithThoseOfOtherFieldsHoweverLongItHasRaced() {
    WriteOp.Arrival request = now(rig.router);
    rig.run(8);
    written(updateLater("newer", "{'views': 1}"));
    rig.world.holdBulk(new Address("router-0", 1), Duration.ofMillis(800));

    written(rig.write(rig.update("a", "merged", "{'pay': 1}", request)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"paused router", "cut", "long wait", "none"})
  void butItUndoesNoLaterWriteOfItsOwnFields(String fault) {
    written(write(rig.router, rig.op("b", "for a reading of the leader's clock")));
    var router = new Address("router-0", 1);
    WriteOp.Arrival request = now(rig.router);
    switch (fault) {
      case "paused router" -> rig.node(rig.router).pause();
      case "cut" -> rig.world.isolate(router);
      case "long wait" -> rig.world.holdBulk(router, Duration.ofSeconds(6));
      default -> {}
    }
    rig.run(0.1);
    written(write(rig.otherRouter, rig.op("a", "newer")));
    WriteOp update = rig.update("a", "merged", "{'pay': 1}", request);
    var result = rig.send(update);
    rig.run(0.45);
    if (!fault.equals("long wait")) {
      rig.node(rig.router).resume();
      rig.heal();
    }

    assertThat(List.of(rig.await(result), rig.write(update))).containsOnly(WriteErrors.LATE);
    assertThat(rig.get("a")).isEqualTo("newer");
    written(rig.write(rig.update("a", "sent again", "{'pay': 1}", now(rig.router))));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 3})
  void aLeaderJudgesARequestByAnIndexThatIsDeleted(double secondsLater) {
    rig.run(3);
    long index = rig.indexId();
    List<WriteOp> questions =
        Stream.of("a", "b")
            .map(id -> arrived(rig.router, WriteOp.delete(index, 0, id, Condition.MOVED)))
            .toList();
    rig.run(0.3);
    written(write(rig.otherRouter, delete("a")));
    rig.coordinator.apply(new Command.DeleteIndex(index));
    rig.run(secondsLater);

    assertThat(rig.await(rig.router.write(questions)))
        .extracting(Rig::status)
        .containsExactly(429, 409);
  }

  @Test
  void anIndexThatWasDeletedBeforeARequestCameDoesNotRefuseIt() {
    long index = rig.indexId();
    rig.coordinator.apply(new Command.DeleteIndex(index));
    rig.run(0.1);
    WriteOp question = arrived(rig.router, WriteOp.delete(index, 0, "a", Condition.NEVER));
    rig.run(5);

    assertThat(Rig.status(rig.write(question))).isEqualTo(409);

    rig.node(rig.router).pause();
    rig.run(1);
    rig.node(rig.router).resume();
    assertThat(Rig.status(rig.write(question))).isEqualTo(409);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewIdGivesWayToALaterWriteByQuery(boolean paused) {
    WriteOp put = arrived(rig.router, rig.op("c", "new"));
    if (paused) {
      rig.node(rig.router).pause();
    }
    rig.run(1);
    var query = new WriteOp.Arrival(rig.nowNanos(rig.otherRouter), false);
    rig.await(rig.otherRouter.settleAll(rig.indexId(), query, DeleteQuery.ANY, Permit.ALWAYS));
    rig.node(rig.router).resume();

    assertThat(rig.write(put)).isEqualTo(WriteErrors.LATE);
    assertThat(rig.get("c")).isEqualTo("absent");
  }

  @Test
  void aNewLeaderKnowsOfAnEarlierDeleteByQuery() {
    assertADeleteByQueryOutlasts(() -> rig.kill(rig.leader()));
  }

  @Test
  void soDoesOneThatHasJoinedSince() {
    assertADeleteByQueryOutlasts(
        () -> {
          for (int server = 0; server < 3; server++) {
            rig.kill(server);
            rig.run(3);
            rig.start(server);
            rig.settle();
          }
        });
  }

  @Test
  void andOneWhoseMembersAllRestartedAtOnce() {
    assertADeleteByQueryOutlasts(() -> rig.restartAll(1));
  }

  @Test
  void aNewIdThatIsOnlySlowGivesWayToADeleteByQuery() {
    var request = new WriteOp.Arrival(rig.nowNanos(rig.router), true);
    WriteOp put = rig.op("c", "new").arrived(request);
    rig.run(1);
    var query = new WriteOp.Arrival(rig.nowNanos(rig.otherRouter), false);
    rig.await(rig.otherRouter.settleAll(rig.indexId(), query, DeleteQuery.ANY, Permit.ALWAYS));
    rig.run(2);
    var _ = rig.write(put);

    assertThat(rig.get("c")).as("the given-up listing").isEqualTo("absent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotToOneThatHadEndedBeforeItCame(boolean failover) {
    var query = new WriteOp.Arrival(rig.nowNanos(rig.router), false);
    rig.await(rig.router.settleAll(rig.indexId(), query, DeleteQuery.ANY, Permit.ALWAYS));
    var request = new WriteOp.Arrival(rig.nowNanos(rig.router), true);
    if (failover) {
      rig.kill(rig.leader());
    }
    rig.run(30);
    var _ = rig.write(rig.op("c", "new").arrived(request));

    assertThat(rig.get("c")).as("the reloaded listing").isEqualTo("new");
  }

  private void assertADeleteByQueryOutlasts(Runnable fault) {
    WriteOp put = arrived(rig.router, rig.op("c", "new"));
    rig.node(rig.router).pause();
    rig.run(1);
    var query = new WriteOp.Arrival(rig.nowNanos(rig.otherRouter), false);
    rig.await(rig.otherRouter.settleAll(rig.indexId(), query, DeleteQuery.ANY, Permit.ALWAYS));
    fault.run();
    rig.run(5);
    rig.node(rig.router).resume();
    var _ = rig.write(put);

    assertThat(rig.get("c")).as("the given-up listing").isEqualTo("absent");
  }

  private void settle(List<String> ids) {
    rig.findUnchanged(rig.otherRouter, ids);
  }

  private List<WriteOp> arrivedEdits() {
    return Stream.of("a", "b").map(id -> arrived(rig.router, rig.op(id, "edited"))).toList();
  }

  private WriteResult sendWhileOnlyTheFirstIsLate(List<WriteOp> edits) {
    WriteResult first = rig.await(rig.router.write(edits)).getFirst();
    assertThat(rig.get("a")).isEqualTo("absent");
    assertThat(rig.get("b")).isEqualTo("edited");
    return first;
  }

  private WriteResult updateLater(String text, String changes) {
    WriteOp update = rig.update("a", text, changes, now(rig.otherRouter));
    return rig.await(rig.otherRouter.write(List.of(update))).getFirst();
  }

  private WriteOp.Arrival now(DocumentClient router) {
    return new WriteOp.Arrival(rig.nowNanos(router), true);
  }

  private WriteOp delete(String id) {
    return WriteOp.delete(rig.indexId(), 1, id, Condition.NONE);
  }

  private WriteOp arrived(DocumentClient router, WriteOp op) {
    return op.arrived(now(router));
  }

  private WriteResult write(DocumentClient router, WriteOp op) {
    return rig.await(router.write(List.of(arrived(router, op)))).getFirst();
  }
}
