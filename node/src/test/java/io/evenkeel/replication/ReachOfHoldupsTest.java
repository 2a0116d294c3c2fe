package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.superseded;
import static io.evenkeel.replication.Rig.written;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which later requests a write that is held up gives way to, and which are no concern of it. */
class ReachOfHoldupsTest {
  private final Rig rig = new Rig();

  @ParameterizedTest
  @CsvSource({"1, 0.6", "300, 1.6"})
  void anUpdateWhoseReadWasCutOffUndoesNoLaterWrite(int count, double cutSeconds) {
    rig.put("0", "first");
    WriteOp.Arrival request = now(rig.router);
    rig.world.isolate(rig.node(rig.router).self());
    List<String> ids = IntStream.range(0, count).mapToObj(Integer::toString).toList();
    var read = rig.router.read(rig.indexId(), ids, Duration.ofSeconds(10));
    rig.run(cutSeconds);
    writeLater("0");
    rig.heal();
    rig.await(read);
    rig.run(0.2);

    assertThat(rig.write(rig.update("0", "merged", "{'pay': 1}", request)))
        .isEqualTo(WriteErrors.LATE);
    assertThat(rig.get("0")).isEqualTo("newer");
    written(rig.write(rig.update("0", "sent again", "{'pay': 1}", now(rig.router))));
  }

  @Test
  void aWriteByQueryRefusesNothingInAnotherIndex() {
    WriteOp put = rig.op("a", "new").arrived(now(rig.router));
    rig.coordinator.apply(
        new Command.ChangeIndexes(
            1,
            IndexInfo.mappingVersions(rig.map().indexes()),
            new Command.ChangeIndexes.NewIndex("logs", "{}", 0),
            Map.of(),
            List.of()));
    long logs = rig.map().indexes().getLast().id();
    rig.node(rig.router).pause();
    rig.run(1);
    rig.await(
        rig.otherRouter.settleAll(logs, now(rig.otherRouter), DeleteQuery.ANY, Permit.ALWAYS));
    rig.node(rig.router).resume();

    written(rig.write(put));
  }

  @Test
  void aHeldUpWriteGivesWayOnlyToALaterDeleteThatMatchesIt() {
    startWriteByQuery("earlier");
    rig.run(0.5);
    WriteOp.Arrival request = now(rig.router);
    rig.node(rig.router).pause();
    rig.run(1);
    startWriteByQuery("expired");
    startWriteByQuery("filled");
    startWriteByQuery(null);
    rig.node(rig.router).resume();

    assertThat(put(request, "earlier", "expired", "open", "filled"))
        .containsExactly(200, 429, 200, 429);
  }

  @Test
  void noNumberOfOtherQueriesMakesADeleteForgotten() {
    WriteOp.Arrival request = now(rig.router);
    rig.node(rig.router).pause();
    rig.run(1);
    startWriteByQuery("expired");
    IntStream.range(0, 30).forEach(_ -> startWriteByQuery("long".repeat(1_000)));
    rig.node(rig.router).resume();

    assertThat(put(request, "expired")).containsExactly(429);
  }

  @Test
  void aWriteThatWaitsOutAFailoverGivesWayToNoEarlierDelete() {
    startWriteByQuery("expired");
    rig.run(0.5);
    rig.server(rig.leader()).node().pause();

    assertThat(put(now(rig.router), "expired")).containsExactly(200);
  }

  @Test
  void aRequestIsNotLateForSharingAPartWithOneThatIs() {
    WriteOp late = rig.op("a", "late").arrived(now(rig.router));
    rig.node(rig.router).pause();
    rig.run(0.5);
    writeLater("a");
    rig.node(rig.router).resume();
    WriteOp last = rig.op("a", "last").arrived(now(rig.router));

    List<WriteResult> results = rig.await(rig.router.write(List.of(late, last)));

    superseded(results.getFirst());
    written(results.getLast());
    assertThat(rig.get("a")).isEqualTo("last");
  }

  @Test
  void aDeletedIndexRefusesOnlyTheIdsThatWereWrittenLater() {
    rig.run(3);
    long index = rig.indexId();
    WriteOp question = WriteOp.delete(index, 0, "new", Condition.MOVED).arrived(now(rig.router));
    rig.run(0.3);
    writeLater("other");
    rig.coordinator.apply(new Command.DeleteIndex(index));
    rig.run(3);

    assertThat(Rig.status(rig.write(question))).as("an id that nobody wrote").isEqualTo(409);
  }

  @Test
  void norDoesItRefuseAHeldUpRequestWhoseAliasHasMoved() {
    rig.run(3);
    long index = rig.indexId();
    WriteOp.Arrival request = now(rig.router);
    rig.node(rig.router).pause();
    rig.run(10);
    rig.node(rig.router).resume();
    written(rig.write(rig.op("own", "an earlier slice").arrived(request)));
    writeLater("other");
    rig.coordinator.apply(new Command.DeleteIndex(index));
    rig.run(30);

    assertThat(ask(index, request, "new", "own", "other")).containsExactly(409, 409, 429);
  }

  @Test
  void aRequestThatHasWaitedForTheCoordinatorsGivesWayToTheDeletionOfItsIndex() {
    rig.run(3);
    long index = rig.indexId();
    WriteOp.Arrival request = now(rig.router);
    WriteOp question = WriteOp.delete(index, 0, "new", Condition.NEVER);
    rig.run(1);
    rig.coordinator.apply(new Command.DeleteIndex(index));
    rig.run(1);

    assertThat(rig.write(question.arrived(request))).isEqualTo(WriteErrors.LATE);
    assertThat(rig.write(question.arrived(request.afterReading(Rig.fields("{}"), false))))
        .isEqualTo(WriteErrors.LATE);
    assertThat(ask(index, request, "new")).as("if its alias has moved").containsExactly(409);
  }

  @Test
  void aWriteToADeletedIndexCountsThoughItsLeaderHasForgottenIt() {
    rig.run(3);
    long index = rig.indexId();
    WriteOp.Arrival first = now(rig.router);
    rig.run(0.5);
    writeLater("forgotten");
    rig.load("more", 9_000);
    rig.run(1);
    WriteOp.Arrival second = now(rig.router);
    rig.run(0.5);
    writeLater("recent");
    rig.coordinator.apply(new Command.DeleteIndex(index));
    rig.run(3);

    assertThat(ask(index, first, "forgotten")).containsExactly(429);
    assertThat(ask(index, second, "forgotten", "recent")).containsExactly(409, 429);
  }

  @Test
  void anEarlierRequestDoesNotLookLaterBecauseItsAttemptWasSlow() {
    rig.put("other", "for readings of both clocks");
    rig.world.holdBulk(rig.node(rig.router).self(), Duration.ofMillis(800));
    var earlier = rig.send(rig.op("a", "earlier").arrived(now(rig.router)));
    rig.run(0.05);
    WriteOp later = rig.op("a", "later").arrived(now(rig.otherRouter));
    written(rig.await(earlier));

    written(rig.await(rig.otherRouter.write(List.of(later))).getFirst());
  }

  /** Takes the text of the listings to delete, or null for a request that deletes none. */
  private void startWriteByQuery(@Nullable String deleted) {
    DeleteQuery query = deleted == null ? null : new DeleteQuery(1, deleted.getBytes(UTF_8));
    rig.await(rig.otherRouter.settleAll(rig.indexId(), now(rig.otherRouter), query, Permit.ALWAYS));
  }

  private List<Integer> put(WriteOp.Arrival request, String... texts) {
    return statuses(Stream.of(texts).map(text -> rig.op(text, text).arrived(request)).toList());
  }

  private List<Integer> statuses(List<WriteOp> ops) {
    return rig.await(rig.router.write(ops)).stream().map(Rig::status).toList();
  }

  private List<Integer> ask(long index, WriteOp.Arrival request, String... ids) {
    List<WriteOp> questions =
        Stream.of(ids)
            .map(id -> WriteOp.delete(index, 0, id, Condition.MOVED).arrived(request))
            .toList();
    return statuses(questions);
  }

  private void writeLater(String id) {
    WriteOp op = rig.op(id, "newer").arrived(now(rig.otherRouter));
    written(rig.await(rig.otherRouter.write(List.of(op))).getFirst());
  }

  private WriteOp.Arrival now(DocumentClient router) {
    return new WriteOp.Arrival(rig.nowNanos(router), true);
  }
}
