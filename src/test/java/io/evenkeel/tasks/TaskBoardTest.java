package io.evenkeel.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.Permit;
import io.evenkeel.tasks.TaskBoard.Entry;
import io.evenkeel.tasks.TaskBoard.Lookup;
import io.evenkeel.tasks.TaskBoard.Report;
import io.evenkeel.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskBoardTest {
  private long nowNanos;
  private final TaskBoard board = new TaskBoard(() -> nowNanos);

  @Test
  void aTaskHasStoppedItselfBeforeTheBoardGivesItUp() {
    var task = new Task(state(1, true, null).label(), () -> "{}", () -> nowNanos);
    board.post(new Report(List.of(task.state())));
    assertThat(task.mayGoOn()).isTrue();

    nowNanos = TaskBoard.SILENCE.toNanos();
    assertThatThrownBy(task::mayGoOn).hasMessageContaining("no server has heard");
    assertThat(find("r:1").running()).isTrue();

    nowNanos++;
    assertThat(find("r:1").lost()).isTrue();
    assertThat(board.find(new Lookup(List.of(), false)).entries()).isEmpty();
  }

  @Test
  void aTaskThatWasNotHeardForTooLongStaysStoppedWhenItIsHeardAgain() {
    for (boolean background : List.of(true, false)) {
      var task = new Task(state(1, background, null).label(), () -> "{}", () -> nowNanos);
      nowNanos += TaskBoard.SILENCE.toNanos();
      task.reported(nowNanos, false);

      assertThatThrownBy(task::mayGoOn).hasMessageContaining("no server has heard");
      assertThat(task.permit().state()).isEqualTo(Permit.State.ENDED);
    }
  }

  @Test
  void aTaskThatWasShownAsLostIsNeverShownAsRunning() {
    var report = new Report(List.of(state(1, true, null)));
    board.post(report);
    while (nowNanos <= TaskBoard.SILENCE.toNanos()) {
      nowNanos += TaskBoard.TICK.toNanos();
      board.tick(true);
    }
    assertThat(find("r:1").lost()).isTrue();

    assertThat(board.post(report).cancel()).containsExactly("r:1");
    assertThat(find("r:1").running()).isFalse();
  }

  @Test
  void aBoardVouchesForAnAbsenceOnlyAfterItHasBeenTheRootForAWhile() {
    var all = new Lookup(List.of(), false);
    while (nowNanos < TaskBoard.SETTLING.toNanos()) {
      assertThat(board.find(all).settled()).isFalse();
      nowNanos += TaskBoard.TICK.toNanos();
      board.tick(true);
    }
    assertThat(board.find(all).settled()).isTrue();

    nowNanos += TaskBoard.SETTLING.toNanos();
    board.tick(true);
    assertThat(board.find(all).settled()).as("after a freeze").isFalse();
  }

  @Test
  void aNewBoardDeniesNoTaskThatMayStillWrite() {
    var task = new Task(state(1, true, null).label(), () -> "{}", () -> nowNanos);
    while (!board.find(new Lookup(List.of("r:1"), false)).settled()) {
      nowNanos += TaskBoard.TICK.toNanos();
      board.tick(true);
    }

    assertThat(task.permit().state()).isEqualTo(Permit.State.ENDED);
  }

  /** A server that is cut off keeps its map, and so takes itself for the root throughout. */
  @Test
  @KnownBug("running-task-denied")
  void aBoardThatWasReplacedUnawaresDeniesNoTask() {
    while (nowNanos <= TaskBoard.SILENCE.toNanos()) {
      nowNanos += TaskBoard.TICK.toNanos();
      board.tick(true);
    }
    new TaskBoard(() -> nowNanos).post(new Report(List.of(state(1, true, null))));

    assertThat(board.find(new Lookup(List.of("r:1"), false)).settled()).isFalse();
  }

  @Test
  void aLateReportDoesNotReviveATaskThatHasEnded() {
    board.post(new Report(List.of(state(1, true, "done"))));
    board.post(new Report(List.of(state(1, true, null))));

    assertThat(find("r:1").state().result()).isEqualTo("done");
  }

  @Test
  void aCancellationIsRepeatedUntilTheTaskEnds() {
    var report = new Report(List.of(state(1, true, null), state(2, true, null)));
    board.post(report);
    board.find(new Lookup(List.of("r:2"), true));

    assertThat(board.post(report).cancel()).containsExactly("r:2");
    assertThat(board.post(report).cancel()).containsExactly("r:2");
  }

  @Test
  void requestsThatWereWaitedForDoNotPushOutABackgroundResult() {
    board.post(new Report(List.of(state(0, true, "done"))));
    for (int number = 1; number < 1500; number++) {
      board.post(new Report(List.of(state(number, false, "done"))));
    }

    assertThat(board.find(new Lookup(List.of("r:0", "r:1"), false)).entries())
        .extracting(entry -> entry.state().label().id())
        .containsExactly("r:0");
  }

  @Test
  void aTasksDescriptionIsKeptShort() {
    var label = new TaskState.Label("r", 1, "a", "😀".repeat(400_000), 0, true);

    assertThat(label.description()).hasSizeLessThan(2100).endsWith("😀...");
  }

  private Entry find(String id) {
    return board.find(new Lookup(List.of(id), false)).entries().getFirst();
  }

  private static TaskState state(int number, boolean background, String result) {
    return new TaskState(
        new TaskState.Label("r", number, "a", "d", 0, background), 0, false, "{}", result);
  }
}
