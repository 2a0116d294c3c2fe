package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static io.evenkeel.replication.Rig.superseded;
import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that wait for one id in one router. */
class ConvoysTest {
  private final Rig rig = new Rig();
  private Permit.State impatient = Permit.State.HOLDS;

  @BeforeEach
  void slowDisks() {
    rig.put("a", "first");
    List.of(0, 1, 2).forEach(server -> rig.disk(server).syncTime(Duration.ofMillis(20)));
  }

  @Test
  void theyShareTheirSyncsAndKeepTheirOrder() {
    var edits = IntStream.range(0, 400).mapToObj(number -> edit("v" + number)).toList();
    rig.run(1);

    assertThat(edits).allMatch(CompletableFuture::isDone);
    assertThat(edits.stream().map(edit -> written(edit.join()).version()))
        .containsExactlyElementsOf(LongStream.rangeClosed(2, 401).boxed().toList());
    assertThat(rig.get("a")).isEqualTo("v399");
  }

  @Test
  void aQueueThatFillsManyPartsTakesOneAndItsOldestEditsAreSuperseded() {
    long before = rig.entries();
    String padding = "x".repeat(8_000);
    var edits = IntStream.range(0, 2_000).mapToObj(number -> nextEdit(padding + number)).toList();
    edits.forEach(rig::await);

    assertThat(rig.entries() - before).as("the first write's, and the convoy's").isEqualTo(2);
    long last = written(edits.getLast().join()).version();
    assertThat(edits.subList(1, 1_900))
        .allMatch(edit -> Rig.superseded(edit.join()).version() == last);
    edits.subList(1_970, 2_000).forEach(edit -> written(edit.join()));
    assertThat(rig.get("a")).isEqualTo(padding + 1_999);
  }

  @Test
  void noEditIsSupersededByOneWhoseClientLeavesOrPastOneThatDependsOnIt() {
    impatient = Permit.State.SUSPENDED;
    String large = "x".repeat(300_000);
    var _ = edit("under way");
    var beforeDelete = nextEdit(large + 1);
    var delete = rig.send(arrived(WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE)));
    var kept = nextEdit(large + 2);
    var givenUp = rig.router.write(List.of(arrived(rig.op("a", large + 3))), () -> impatient);
    rig.run(0.5);
    impatient = Permit.State.ENDED;

    assertThat(status(rig.await(givenUp).getFirst())).isEqualTo(503);
    assertThat(Stream.of(beforeDelete, delete, kept).map(it -> written(rig.await(it)).version()))
        .containsExactly(3L, 4L, 5L);
    assertThat(rig.get("a")).isEqualTo(large + 2);
  }

  @Test
  void aLateEditThatANewLeaderRefusesIsSupersededByALaterOneOfItsConvoy() {
    WriteOp late = arrived(rig.op("a", "late"));
    rig.run(0.3);
    var request = new WriteOp.Arrival(rig.nowNanos(rig.otherRouter), true);
    rig.await(rig.otherRouter.write(List.of(rig.op("a", "passed").arrived(request))));
    rig.kill(rig.leader());
    var _ = rig.send(late); // So that the next two wait together.

    var refusable = rig.send(late);
    written(rig.await(edit("later")));

    superseded(rig.await(refusable));
  }

  @Test
  void soDoBulksThatEachHaveThatId() {
    var bulks = new ArrayList<CompletableFuture<List<WriteResult>>>();
    for (int number = 0; number < 200; number++) {
      bulks.add(
          rig.router.write(List.of(rig.op("own" + number, "one"), rig.op("a", "v" + number))));
    }
    var last = rig.send(rig.op("own199", "two"));
    rig.run(1);

    assertThat(bulks).allMatch(CompletableFuture::isDone);
    assertThat(bulks.stream().map(bulk -> written(bulk.join().getLast()).version()))
        .containsExactlyElementsOf(LongStream.rangeClosed(2, 201).boxed().toList());
    assertThat(written(rig.await(last)).version()).isEqualTo(2);
  }

  @Test
  void noneJoinsThoseThatABulkAlreadyFollows() {
    var before = List.of(edit("one"), edit("two"));
    var bulk =
        rig.router.write(List.of(arrived(rig.op("a", "three")), arrived(rig.op("b", "other"))));

    assertThat(written(rig.await(edit("four"))).version()).isEqualTo(5);
    assertThat(before).allMatch(CompletableFuture::isDone);
    assertThat(bulk).isDone();
  }

  @Test
  void oneWhoseClientLeavesIsDroppedAndTheOthersAreNot() {
    impatient = Permit.State.SUSPENDED;
    var first = edit("one");
    var second = edit("two");
    var givenUp = rig.router.write(List.of(rig.op("a", "given up")), () -> impatient);
    var third = edit("three");
    written(rig.await(first));
    rig.run(0.5);
    impatient = Permit.State.ENDED;

    assertThat(status(rig.await(givenUp).getFirst())).isEqualTo(503);
    assertThat(written(rig.await(second)).version()).isEqualTo(3);
    assertThat(written(rig.await(third)).version()).isEqualTo(4);
  }

  @Test
  void aWriteThatWasHeldUpDoesNotSlipInBehindALaterOne() {
    WriteOp held = arrived(rig.op("a", "held up"));
    rig.run(0.3);
    var _ = rig.send(held);
    WriteOp delete = WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE);
    var deleted = rig.send(arrived(delete));

    assertThat(written(rig.write(held)).version())
        .isLessThan(written(rig.await(deleted)).version());
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @Test
  void aLeaderSupersedesOneThatFollowsALaterOneInItsPart() {
    WriteOp held = arrived(rig.op("a", "held up"));
    rig.run(0.3);
    WriteOp delete = arrived(WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE));

    superseded(rig.await(rig.router.write(List.of(delete, held))).getLast());
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatLeavesDuringAFailoverLeavesNoOtherInDoubt(boolean logged) {
    var first = edit("one");
    var givenUp = rig.router.write(List.of(arrived(rig.op("a", "given up"))), () -> impatient);
    var patient = edit("patient");
    written(rig.await(first));
    rig.run(logged ? 0.015 : 0);
    rig.server(rig.leader()).node().pause();
    rig.run(0.5);
    impatient = Permit.State.ENDED;

    assertThat(written(rig.await(patient)).version()).isEqualTo(logged ? 4 : 3);
    assertThat(status(rig.await(givenUp).getFirst())).isEqualTo(logged ? 200 : 503);
    assertThat(rig.get("a")).isEqualTo("patient");
  }

  /** With a commit for each, the writes that wait behind them would be late in their turn. */
  @Test
  void thoseThatAreLateShareOneCommitToo() {
    var held = new ArrayList<WriteOp>();
    for (int number = 0; number < 50; number++) {
      held.add(arrived(rig.op("a", "held up")));
      rig.run(0.001);
    }
    rig.run(0.3);
    written(rig.await(edit("newer")));
    long before = rig.entries();

    var results = held.stream().map(rig::send).toList();

    results.forEach(result -> superseded(rig.await(result)));
    assertThat(rig.get("a")).isEqualTo("newer");
    assertThat(rig.entries() - before).as("the first write's, and the convoy's").isEqualTo(2);
  }

  private WriteOp arrived(WriteOp op) {
    return op.arrived(new WriteOp.Arrival(rig.nowNanos(rig.router), true));
  }

  /** Of a request of its own, which its time of arrival tells from the next. */
  private CompletableFuture<WriteResult> nextEdit(String text) {
    var result = edit(text);
    rig.run(0.000_001);
    return result;
  }

  private CompletableFuture<WriteResult> edit(String text) {
    return rig.send(arrived(rig.op("a", text)));
  }
}
