package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Errors;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes whose client has stopped waiting, or was told that the outcome is unknown. */
class GivenUpWritesTest {
  private final Rig rig = new Rig();
  private Permit.State client = Permit.State.HOLDS;

  @BeforeEach
  void store() {
    rig.put("a", "first");
    written(rig.await(rig.otherRouter.write(List.of(rig.op("b", "first")))).getFirst());
  }

  @Test
  void aRouterSendsADeleteOnlyAfterAnEditThatItIsStillRetrying() {
    loseAttempts();
    var edit = edit();
    rig.run(0.5);
    rig.heal();

    rig.delete("a", Condition.NONE);
    rig.await(edit);
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @Test
  void aWriteIsNotSentAgainOnceItsClientHasHungUp() {
    loseAttempts();
    var edit = edit();
    rig.run(0.5);
    client = Permit.State.ENDED;
    rig.heal();

    assertThat(status(rig.await(edit))).as("an attempt is open").isEqualTo(500);
    assertThat(rig.get("a")).isEqualTo("first");
  }

  @Test
  void aWriteWaitsWhileItsRouterCannotTellWhetherTheClientIsThere() {
    client = Permit.State.SUSPENDED;
    var edit = edit();
    rig.run(1);
    assertThat(rig.get("a")).isEqualTo("first");

    client = Permit.State.HOLDS;
    written(rig.await(edit));
  }

  @Test
  void anAttemptOnItsWayDoesNotUndoADeleteThroughAnotherRouter() {
    var edit = delayedEdit();
    client = Permit.State.ENDED;
    deleteThroughTheOtherRouter();

    assertThat(status(rig.await(edit))).isEqualTo(503);
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @Test
  void anAttemptOnItsWayDoesNotUndoAnEditThroughAnotherRouter() {
    var edit = delayedEdit();
    client = Permit.State.ENDED;
    written(rig.await(rig.otherRouter.write(List.of(rig.op("a", "newer")))).getFirst());

    rig.await(edit);
    assertThat(rig.get("a")).isEqualTo("newer");
  }

  @Test
  void aDeleteOnItsWayDoesNotUndoAnEditThroughAnotherRouter() {
    holdWrites(Duration.ofMillis(500));
    WriteOp op = WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE);
    var delete = rig.router.write(List.of(op), () -> client);
    rig.run(0.1);
    client = Permit.State.ENDED;
    written(rig.await(rig.otherRouter.write(List.of(rig.op("a", "newer")))).getFirst());

    assertThat(status(rig.await(delete).getFirst())).isEqualTo(503);
    assertThat(rig.get("a")).isEqualTo("newer");
  }

  @ParameterizedTest
  @CsvSource({"a, first", ", first", "b, edited"})
  void anAttemptOnItsWayDoesNotFollowTheSettlingOfItsId(@Nullable String settled, String left) {
    var edit = delayedEdit();
    client = Permit.State.ENDED;
    if (settled == null) {
      rig.await(rig.settleAll(rig.otherRouter));
    } else {
      rig.findUnchanged(rig.otherRouter, List.of(settled));
    }

    rig.await(edit);
    assertThat(rig.get("a")).isEqualTo(left);
  }

  @Test
  void norAConflictOfAnIdThatHasNoStamps() {
    holdWrites(Duration.ofMillis(500));
    var add = rig.router.write(List.of(rig.op("new", "added")), () -> client);
    rig.run(0.1);
    client = Permit.State.ENDED;
    WriteOp edit = rig.op("new", "edited", new Condition.IfSeqNo(2, 1));
    assertThat(status(rig.await(rig.otherRouter.write(List.of(edit))).getFirst())).isEqualTo(409);

    rig.await(add);
    assertThat(rig.get("new")).isEqualTo("absent");
  }

  @Test
  void aSlowRouterGetsItsTurnAtAnIdThatAnotherWritesAllTheTime() {
    holdWrites(Duration.ofMillis(200));
    var edit = edit();
    var busy = rig.otherRouter.write(List.of(rig.op("a", "busy")));
    for (int step = 0; step < 1000 && !edit.isDone(); step++) {
      if (step % 20 == 0) {
        holdWrites(Duration.ofMillis(200));
      }
      rig.run(0.01);
      if (busy.isDone()) {
        written(busy.join().getFirst());
        busy = rig.otherRouter.write(List.of(rig.op("a", "busy")));
      }
    }

    assertThat(edit).isDone();
    written(edit.join());
    written(rig.await(busy).getFirst());
  }

  @Test
  void aSlowRouterGetsItsTurnWhileAnotherSettlesEverythingAllTheTime() {
    holdWrites(Duration.ofMillis(200));
    var edit = edit();
    for (int step = 0; step < 1000 && !edit.isDone(); step++) {
      if (step % 20 == 0) {
        holdWrites(Duration.ofMillis(200));
      }
      var _ = rig.settleAll(rig.otherRouter);
      rig.run(0.01);
    }

    assertThat(edit).isDone();
    written(edit.join());
    assertThat(settle()).isEmpty();
  }

  @Test
  void aRoutersNextWriteDoesNotWaitBehindOneThatItGaveUp() {
    var givenUp = delayedEdit();
    client = Permit.State.ENDED;
    deleteThroughTheOtherRouter();
    rig.await(givenUp);

    var next = rig.router.write(List.of(rig.op("a", "next")));
    rig.run(0.25);

    assertThat(next).isDone();
  }

  @Test
  void anOvertakenWriteIsSentAgainIfItsClientStillWaits() {
    var edit = delayedEdit();
    deleteThroughTheOtherRouter();

    written(rig.await(edit));
    assertThat(rig.get("a")).isEqualTo("edited");
  }

  @Test
  void settlingFailsWhileAWriteIsLoggedButNotCommitted() {
    List.of(rig.follower(0), rig.follower(1)).forEach(id -> rig.server(id).node().pause());
    assertThat(status(rig.await(edit()))).isEqualTo(500);

    assertThat(settle()).hasValue(503);
    List.of(rig.follower(0), rig.follower(1)).forEach(id -> rig.server(id).node().resume());
    rig.settle();
    assertThat(settle()).isEmpty();
  }

  @Test
  void settlingOutwaitsAnAttemptThatTheRoutersOwnClientGaveUp() {
    var edit = edit();
    loseAttempts();
    rig.run(0.1);
    rig.heal();
    client = Permit.State.ENDED;

    assertThat(settle()).isEmpty();
    assertThat(edit).isDone();
  }

  private CompletableFuture<WriteResult> edit() {
    return rig.router.write(List.of(rig.op("a", "edited")), () -> client).thenApply(List::getFirst);
  }

  private CompletableFuture<WriteResult> delayedEdit() {
    holdWrites(Duration.ofMillis(500));
    var edit = edit();
    rig.run(0.1);
    return edit;
  }

  private void holdWrites(Duration time) {
    rig.world.holdBulk(new Address("router-0", 1), time);
  }

  private void deleteThroughTheOtherRouter() {
    WriteOp delete = WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE);
    written(rig.await(rig.otherRouter.write(List.of(delete))).getFirst());
  }

  private void loseAttempts() {
    rig.drop(WriteAttempt.class, rig.leader());
  }

  /** Gives the status of a failure, if there is one. */
  private OptionalInt settle() {
    return rig.await(
        rig.settleAll(rig.router)
            .handle(
                (_, failure) ->
                    failure == null
                        ? OptionalInt.empty()
                        : OptionalInt.of(Errors.explain(failure).status())));
  }
}
