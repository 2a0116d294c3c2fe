package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static io.evenkeel.replication.Rig.superseded;
import static io.evenkeel.replication.Rig.written;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.Fields.Upsert;
import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Permit;
import io.evenkeel.sim.SimNode;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which late writes are applied, which get a noop, and which are refused. */
class SupersededWritesTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void store() {
    written(other(rig.op("a", "first").arrived(now(rig.otherRouter))));
    rig.put("b", "for a reading of the leader's clock");
    rig.run(0.1);
  }

  @Test
  void theReplyHasTheStoredVersionAndASeqNoThatNoConditionCanUse() {
    Arrival slow = cameJustNow();
    WriteResult.Written later = written(other(rig.op("a", "later").arrived(now(rig.otherRouter))));

    WriteResult.Written reply = superseded(rig.write(rig.op("a", "slow").arrived(slow)));

    assertThat(reply.version()).isEqualTo(later.version());
    var quoted = new Condition.IfSeqNo(reply.seqNo(), reply.term());
    assertThat(status(rig.write(rig.op("a", "edit of the slow one", quoted)))).isEqualTo(409);
    assertThat(rig.put("a", "next").version()).isEqualTo(later.version() + 1);
  }

  @Test
  void itComesOnlyOnceTheLaterWriteCouldBeAcknowledged() {
    Arrival slow = cameJustNow();
    rig.disk(rig.follower(0)).stallSyncs(true);
    var later = rig.otherRouter.write(List.of(rig.op("a", "later").arrived(now(rig.otherRouter))));
    rig.run(0.1);
    var reply = rig.send(rig.op("a", "slow").arrived(slow));
    rig.run(3);
    assertThat(later).isNotDone();
    assertThat(reply).isNotDone();

    rig.disk(rig.follower(0)).stallSyncs(false);

    superseded(rig.await(reply));
    assertThat(rig.get("a")).isEqualTo("later");
  }

  @Test
  void aWriteIsAppliedAfterAllIfTheLaterOneIsLostWithItsLeader() {
    Arrival slow = cameJustNow();
    int leader = rig.leader();
    rig.world.filter((_, _, message) -> message instanceof PeerMessage.Append);
    var _ = rig.otherRouter.write(List.of(rig.op("a", "later").arrived(now(rig.otherRouter))));
    rig.run(0.1);
    rig.node(rig.otherRouter).crash(false);
    var reply = rig.send(rig.op("a", "slow").arrived(slow));
    rig.run(0.1);
    rig.kill(leader);
    rig.heal();

    written(rig.await(reply));
    assertThat(rig.get("a")).isEqualTo("slow");
  }

  @Test
  void aWriteThatDependsOnTheListingIsNeverSuperseded() {
    Arrival slow = cameJustNow();
    WriteResult.Written later = written(other(rig.op("a", "later").arrived(now(rig.otherRouter))));
    WriteOp conditional = rig.op("a", "slow", new Condition.IfSeqNo(later.seqNo(), later.term()));

    assertThat(rig.write(conditional.arrived(slow))).isEqualTo(WriteErrors.LATE);
    Fields fields = Rig.fields("{'pay': 1}").notPlain();
    assertThat(rig.write(conditional.arrived(slow.setting(fields)))).isEqualTo(WriteErrors.LATE);

    written(other(WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE)));
    assertThat(rig.write(create("slow").arrived(slow))).isEqualTo(WriteErrors.LATE);
  }

  @Test
  void norDoesItSupersede() {
    rig.delete("a", Condition.NONE);
    rig.run(0.1);
    Arrival slow = cameJustNow();
    written(other(create("later").arrived(now(rig.otherRouter))));

    assertThat(rig.write(rig.op("a", "slow").arrived(slow))).isEqualTo(WriteErrors.LATE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'pay': 1}          | {'views': 1}                | UPDATED",
        "{'pay': 1}          | {'pay': 2, 'views': 1}      | NOOP",
        "{'pay': 1, 'at': 1} | {'pay': 2};{'at': 2}        | NOOP",
        "{'pay': {'min': 1}} | {'pay': {'max': 2}}         | UPDATED",
        "{'pay': {'min': 1}} | {'pay': {'min': 2}, 'x': 1} | NOOP",
        "{'pay': {'min': 1}} | {'min': 2, 'pay.min': 2}    | UPDATED",
        "{'pay': {'min': 1}} | {'pay': null}               | LATE",
        "{'pay': 1}          | {'pay': {'min': 2}}         | LATE",
        "{'tags': [1]}       | {'tags': [{'a': 2}]}        | NOOP"
      })
  void anUpdateIsJudgedByItsFields(String changes, String laterChanges, String fate) {
    Arrival slow = cameJustNow();
    for (String later : laterChanges.split(";", -1)) {
      written(other(rig.update("a", "later", later, now(rig.otherRouter))));
    }

    assertFate(rig.write(rig.update("a", "merged", changes, slow)), fate);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'pay': 1, 'at': 1}            | {'at': 2, 'x': 2}   | {'pay':1}",
        "{'pay': {}, 'x': [1]}          | {'x': 2}            | {'pay':{}}",
        "{'pay': {'min': 1, 'max': 1}}  | {'pay': {'max': 2}} | {'pay':{'min':1}}",
        "{'pay': {'min': 1}, 'x': null} | {'pay': {'min': 2}} | {'x':null}"
      })
  void oneThatIsPartlySupersededIsAppliedWithoutThoseFields(
      String changes, String laterChanges, String left) {
    Arrival slow = cameJustNow();
    written(other(rig.update("a", "later", laterChanges, now(rig.otherRouter))));

    var refusal = (WriteResult.PartlySuperseded) rig.write(rig.update("a", "all", changes, slow));

    assertThat(rig.get("a")).isEqualTo("later");
    assertThat(refusal.fields().removedFrom(Rig.json(changes))).isEqualTo(Rig.json(left));
    written(rig.write(rig.update("a", "the rest", left, slow)));
  }

  /** However the clocks have drifted, its client cannot have seen the later write. */
  @Test
  void aWriteThatWaitedLongIsSupersededByOneThatWaitedForItsCommit() {
    Arrival slow = cameJustNow();
    rig.disk(rig.follower(0)).stallSyncs(true);
    var _ = rig.otherRouter.write(List.of(rig.op("a", "later").arrived(now(rig.otherRouter))));
    rig.run(2);
    rig.disk(rig.follower(0)).stallSyncs(false);
    rig.run(0.5);

    superseded(rig.write(rig.op("a", "slow").arrived(slow)));
  }

  /** Had it been in time, it would have found no listing. */
  @ParameterizedTest
  @CsvSource({
    "seen, THE_SAME, THE_SAME, NOOP",
    "seen, THE_SAME, ANOTHER, LATE",
    "seen, ANOTHER, THE_SAME, LATE",
    "seen, NOTHING, THE_SAME, LATE",
    "other, ANOTHER, ANOTHER, UPDATED",
    "other, NOTHING, ANOTHER, LATE"
  })
  void anUpdateThatALaterUpsertHasPassedIsJudgedByItsOwnUpsert(
      String field, Upsert own, Upsert later, String fate) {
    rig.delete("a", Condition.NONE);
    rig.run(0.1);
    Arrival slow = cameJustNow();
    Fields seen = Rig.fields("{'seen': 1}").upserting(later);
    written(other(create("later").arrived(now(rig.otherRouter).setting(seen))));
    Fields fields = Rig.fields("{'%s': 1}".formatted(field)).upserting(own);

    assertFate(
        rig.write(rig.update("a", "merged", "{}", slow).arrived(slow.setting(fields))), fate);
  }

  private void assertFate(WriteResult result, String fate) {
    assertThat(result instanceof WriteResult.Written done ? done.effect() : result)
        .isEqualTo(fate.equals("LATE") ? WriteErrors.LATE : WriteResult.Effect.valueOf(fate));
    assertThat(rig.get("a")).isEqualTo(fate.equals("UPDATED") ? "merged" : "later");
  }

  /** It may hold the very version that the write was to replace. */
  @Test
  void aReindexsCopySupersedesNothing() {
    Arrival slow = cameJustNow();
    written(other(rig.op("a", "copy").arrived(new Arrival(rig.nowNanos(rig.otherRouter), false))));

    assertThat(rig.write(rig.op("a", "slow").arrived(slow))).isEqualTo(WriteErrors.LATE);
  }

  @Test
  void aNoopIsInTheWayOfItsOwnFieldsOnly() {
    Arrival slow = cameJustNow();
    Arrival noop = now(rig.otherRouter).setting(Rig.fields("{'open': true}"));
    rig.await(rig.otherRouter.settle(rig.indexId(), Map.of(0, List.of("a")), noop, Permit.ALWAYS));

    written(rig.write(rig.update("a", "merged", "{'pay': 1}", slow)));
    assertThat(rig.write(rig.update("a", "closed", "{'open': false}", slow)))
        .isEqualTo(WriteErrors.LATE);
  }

  @Test
  void oneThatItsLeaderConfirmsSupersedesLikeAnyUpdate() {
    Arrival slow = cameJustNow();
    Listing read = rig.stored(rig.leader(), "a");
    var unchanged = new Condition.Unchanged(new Condition.IfSeqNo(read.seqNo(), read.term()));
    Arrival request = now(rig.otherRouter).setting(Rig.fields("{'open': true}"));
    WriteOp noop = WriteOp.delete(rig.indexId(), 1, "a", unchanged).arrived(request);
    WriteOp next = rig.update("a", "next", "{'pay': 1}", request);

    List<WriteResult> results = rig.await(rig.otherRouter.write(List.of(noop, next, noop)));

    assertThat(written(results.getFirst()).seqNo()).isEqualTo(read.seqNo());
    assertThat(results).extracting(Rig::status).containsExactly(200, 200, 409);
    superseded(rig.write(rig.update("a", "closed", "{'open': false}", slow)));
    assertThat(rig.get("a")).isEqualTo("next");
    rig.settle();
  }

  @Test
  void noNumberOfUpdatesMakesOneForgotten() {
    Arrival slow = cameJustNow();
    for (int n = 0; n < 300; n++) {
      written(other(rig.update("a", "later", "{'f%d': 1}".formatted(n), now(rig.otherRouter))));
    }

    assertThat(rig.write(rig.update("a", "slow", "{'f0': 2}", slow))).isEqualTo(WriteErrors.LATE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoRoutersWritesThatWaitLongStillEndInTheirOrder(boolean laterFirst) {
    WriteOp earlier = rig.op("a", "earlier").arrived(now(rig.otherRouter));
    rig.run(0.03);
    WriteOp later = rig.op("a", "later").arrived(now(rig.router));
    rig.run(8);

    if (laterFirst) {
      written(rig.write(later));
      superseded(other(earlier));
    } else {
      written(other(earlier));
      written(rig.write(later));
    }

    assertThat(rig.get("a")).isEqualTo("later");
  }

  /** The first attempt may have been sent as it came, for all that the clocks' bounds tell. */
  @Test
  void aWriteThatLayAtItsLeaderDoesNotSupersedeTheNextThoughItsRouterWasLongIdle() {
    rig.run(15);
    rig.put("b", "the other router stays idle");
    SimNode leader = rig.server(rig.leader()).node();
    leader.pause();
    var earlier =
        rig.otherRouter.write(List.of(rig.op("a", "earlier").arrived(now(rig.otherRouter))));
    rig.run(0.1);
    WriteOp later = rig.op("a", "later").arrived(now(rig.router));
    rig.run(0.3);
    leader.resume();
    written(rig.await(earlier).getFirst());

    written(rig.write(later));
  }

  @Test
  void aWriteThatFollowedAnothersReplyIsNotSupersededThoughItsRoutersClockIsFast() {
    rig.node(rig.router).driftClock(0.019);
    rig.put("b", "for new readings");
    written(other(rig.op("a", "seen").arrived(now(rig.otherRouter))));
    WriteOp next = rig.op("a", "next").arrived(now(rig.router));
    rig.run(5);

    assertThat(rig.write(next)).isEqualTo(WriteErrors.LATE);
  }

  @Test
  void aRequestThatWasInTimeToDeleteAListingPutsItBackHoweverItsDateDrifts() {
    rig.node(rig.router).driftClock(0.019);
    rig.put("b", "for new readings");
    Arrival request = now(rig.router);
    Arrival rival = now(rig.otherRouter);
    written(
        other(
            rig.op("a", "simultaneous")
                .arrived(new Arrival(rival.nanos() + 5 * Timing.MILLI, true))));
    written(rig.write(WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE).arrived(request)));
    rig.run(2);

    written(rig.write(rig.op("a", "back").arrived(request)));
  }

  @Test
  void aWriteIsNotSupersededThoughItsRouterDatedItTooEarly() {
    long dated = cameJustNow().nanos();
    written(other(rig.op("a", "seen").arrived(now(rig.otherRouter))));
    Arrival next = Arrival.of(new Arrived(dated, 0, rig.nowNanos(rig.router) - dated), true);

    assertThat(rig.write(rig.op("a", "next").arrived(next))).isEqualTo(WriteErrors.LATE);
  }

  @Test
  void norThoughTheGroupsClockHasStoodStillSince() {
    rig.run(0.1);
    WriteOp next = WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE).arrived(now(rig.router));
    rig.restartAll(5);

    assertThat(rig.write(next)).isEqualTo(WriteErrors.LATE);
  }

  @ParameterizedTest
  @CsvSource({"leader, 0.4", "leader, 1.2", "leader, 3", "router, 0.4", "router, 1.2", "router, 3"})
  void fourWritesASecondToOneIdAreNotRefusedAfterAStall(String stalled, double seconds) {
    SimNode node =
        stalled.equals("leader") ? rig.server(rig.leader()).node() : rig.node(rig.router);
    var replies = new ArrayList<CompletableFuture<List<WriteResult>>>();
    int last = 4 + (int) (4 * seconds);
    for (int n = 0; n <= last; n++) {
      if (n == 4) {
        node.pause();
      }
      DocumentClient router = n % 2 == 0 ? rig.router : rig.otherRouter;
      replies.add(router.write(List.of(rig.op("a", "v" + n).arrived(now(router)))));
      rig.run(0.25);
    }
    node.resume();

    assertThat(replies).allMatch(reply -> status(rig.await(reply).getFirst()) == 200);
    assertThat(rig.get("a")).isEqualTo("v" + last);
  }

  @Test
  void aLeaderOfTheLastReleaseIsToldThatEveryRequestIsHeldUp() {
    Arrival request = now(rig.router);
    var told = new ArrayList<Long>();
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof ClientMessage.WriteAttempt attempt) {
            attempt.parts().forEach(part -> told.add(part.stalledNanos()));
          }
          return false;
        });

    written(rig.write(rig.op("a", "edit").arrived(request)));

    assertThat(told).isNotEmpty().allMatch(nanos -> nanos - request.nanos() > 0);
    assertThat(request.yieldsIfHeldUp()).isTrue();
  }

  @Test
  void aRequestAtThatLevelIsNotSupersededSinceItMayHaveBeenStreamed() {
    Codec<Arrival> codec = Codec.of(Arrival.class);
    Arrival slow = codec.decode(codec.encodeAfter(new byte[0], cameJustNow(), 16), 16);
    written(other(rig.op("a", "later").arrived(now(rig.otherRouter))));

    assertThat(rig.write(rig.op("a", "slow").arrived(slow))).isEqualTo(WriteErrors.LATE);
  }

  @Test
  void itsRoutersUpdatesWithRetriesUndoNothing() {
    var merging = new Arrival(cameJustNow().nanos(), false, 0, true, false, 0L, null, null);
    WriteResult.Written later = written(other(rig.op("a", "later").arrived(now(rig.otherRouter))));
    WriteOp update = rig.op("a", "merged", new Condition.IfSeqNo(later.seqNo(), later.term()));

    assertThat(rig.write(update.arrived(merging))).isEqualTo(WriteErrors.LATE);
  }

  private WriteOp create(String text) {
    return new WriteOp(
        WriteOp.Kind.CREATE,
        rig.indexId(),
        1,
        "a",
        text.getBytes(UTF_8),
        new long[0],
        new byte[0],
        Condition.NONE,
        false,
        null);
  }

  /** A request that has lain in the first router for 20 ms. */
  private Arrival cameJustNow() {
    Arrival request = now(rig.router);
    rig.run(0.02);
    return request;
  }

  private WriteResult other(WriteOp op) {
    return rig.await(rig.otherRouter.write(List.of(op))).getFirst();
  }

  private Arrival now(DocumentClient router) {
    return new Arrival(rig.nowNanos(router), true);
  }
}
