package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static io.evenkeel.replication.Rig.superseded;
import static io.evenkeel.replication.Rig.written;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.sim.SimNode;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Codec;
import java.util.ArrayList;
import java.util.List;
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
    assertThat(rig.write(rig.update("a", "slow", "{'pay': 1}", slow))).isEqualTo(WriteErrors.LATE);
    var basis = new Condition.IfSeqNo(later.seqNo(), later.term());
    assertThat(rig.write(rig.op("a", "slow").on(basis).arrived(slow))).isEqualTo(WriteErrors.LATE);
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

  @Test
  void norDoesAScopedUsersWrite() {
    Listing read = rig.stored(rig.leader(), "a");
    Arrival slow = cameJustNow();
    var basis = new Condition.IfSeqNo(read.seqNo(), read.term());
    written(other(rig.op("a", "later").on(basis).arrived(now(rig.otherRouter))));

    assertThat(rig.write(rig.op("a", "slow").arrived(slow))).isEqualTo(WriteErrors.LATE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'pay': 1}          | {'views': 1}                | UPDATED",
        "{'pay': 1}          | {'views': 1};{'at': 2}      | UPDATED",
        "{'pay': 1}          | {'pay': 2, 'views': 1}      | LATE",
        "{'pay': 1, 'at': 1} | {'pay': 2};{'views': 2}     | LATE",
        "{'pay': {'min': 1}} | {'pay.min': 2}              | LATE",
        "{'pay': {'min': 1}} | {'pay': null}               | LATE"
      })
  void anUpdateIsAppliedOnlyIfItSharesNoField(String changes, String laterChanges, String fate) {
    Arrival slow = cameJustNow();
    for (String later : laterChanges.split(";", -1)) {
      written(other(rig.update("a", "later", later, now(rig.otherRouter))));
    }

    assertFate(rig.write(rig.update("a", "merged", changes, slow)), fate);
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
    Arrival noop = now(rig.otherRouter).afterReading(Rig.fields("{'open': true}"), true);
    written(other(rig.noop("a", noop)));

    written(rig.write(rig.update("a", "merged", "{'pay': 1}", slow)));
    assertThat(rig.write(rig.update("a", "closed", "{'open': false}", slow)))
        .isEqualTo(WriteErrors.LATE);
  }

  @Test
  void itHoldsOnlyForTheVersionThatItFound() {
    Arrival slow = cameJustNow();
    Listing read = rig.stored(rig.leader(), "a");
    var unchanged = new Condition.Unchanged(new Condition.IfSeqNo(read.seqNo(), read.term()));
    Arrival request = now(rig.otherRouter).afterReading(Rig.fields("{'open': true}"), false);
    WriteOp noop = WriteOp.delete(rig.indexId(), 1, "a", unchanged).arrived(request);
    WriteOp next = rig.update("a", "next", "{'pay': 1}", request);

    List<WriteResult> results = rig.await(rig.otherRouter.write(List.of(noop, next, noop)));

    assertThat(written(results.getFirst()).seqNo()).isEqualTo(read.seqNo());
    assertThat(results).extracting(Rig::status).containsExactly(200, 200, 409);
    assertThat(rig.write(rig.update("a", "closed", "{'open': false}", slow)))
        .isEqualTo(WriteErrors.LATE);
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

  /** After 8 s the clocks may have drifted by more than lay between the two. */
  @ParameterizedTest
  @CsvSource({"false, 0.4, 200", "true, 0.4, 200", "false, 8, 429", "true, 8, 429"})
  void twoRoutersWritesThatWaitEndInTheirOrderOrOneIsRefused(
      boolean laterFirst, double seconds, int status) {
    WriteOp earlier = rig.op("a", "earlier").arrived(now(rig.otherRouter));
    rig.run(0.03);
    WriteOp later = rig.op("a", "later").arrived(now(rig.router));
    rig.run(seconds);

    written(laterFirst ? rig.write(later) : other(earlier));

    assertThat(status(laterFirst ? other(earlier) : rig.write(later))).isEqualTo(status);
    assertThat(rig.get("a")).isEqualTo(laterFirst || status == 200 ? "later" : "earlier");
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
  void aWriteIsNotSupersededByOneThatCameBeforeItsLastByte() {
    long dated = cameJustNow().nanos();
    written(other(rig.op("a", "seen").arrived(now(rig.otherRouter))));
    Arrival next = Arrival.of(new Arrived(dated, rig.nowNanos(rig.router), 1), true);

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsSupersededByADateOfTheLastFeatureLevel(boolean ofTheSlowOne) {
    Arrival slow = ofTheSlowOne ? atLastLevel(cameJustNow()) : cameJustNow();
    Arrival later = ofTheSlowOne ? now(rig.otherRouter) : atLastLevel(now(rig.otherRouter));
    written(other(rig.op("a", "later").arrived(later)));

    assertThat(rig.write(rig.op("a", "slow").arrived(slow))).isEqualTo(WriteErrors.LATE);
  }

  private static Arrival atLastLevel(Arrival request) {
    Codec<Arrival> codec = Codec.of(Arrival.class);
    return codec.decode(codec.encodeAfter(new byte[0], request, 17), 17);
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
