package io.evenkeel.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.Permit;
import io.evenkeel.tasks.TaskBoard.Entry;
import io.evenkeel.tasks.TaskBoard.Lookup;
import io.evenkeel.tasks.TaskBoard.Report;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskBoardTest {
  private long nowNanos;
  private final TaskBoard board = new TaskBoard(() -> nowNanos);

  @BeforeEach
  void becomeTheRoot() {
    board.follow(1, true);
  }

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
    assertThat(board.find(new Lookup(List.of(), false, 1)).entries()).isEmpty();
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
    nowNanos += TaskBoard.SILENCE.toNanos() + 1;
    assertThat(find("r:1").lost()).isTrue();

    assertThat(board.post(report).cancel()).containsExactly("r:1");
    assertThat(find("r:1").running()).isFalse();
  }

  @Test
  void aBoardVouchesForAnAbsenceOnlyAfterItHasBeenTheRootForAWhile() {
    nowNanos += TaskBoard.SETTLING.toNanos() - 1;
    board.follow(2, true);
    assertThat(settledFor(2)).isFalse();

    nowNanos++;
    assertThat(settledFor(2)).isTrue();
  }

  @Test
  void aNewBoardDeniesNoTaskThatMayStillWrite() {
    var task = new Task(state(1, true, null).label(), () -> "{}", () -> nowNanos);
    while (!settledFor(1)) {
      nowNanos += 100_000_000;
    }

    assertThat(task.permit().state()).isEqualTo(Permit.State.ENDED);
  }

  /** A server that is cut off or frozen keeps its map, and then gets several at once. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBoardThatWasReplacedUnawaresDeniesNoTask(boolean skips) {
    nowNanos += TaskBoard.SETTLING.toNanos();
    assertThat(settledFor(1)).isTrue();
    assertThat(settledFor(3)).as("before it has the router's map").isFalse();

    if (!skips) {
      board.follow(2, false);
      assertThat(settledFor(2)).isFalse();
    }
    board.follow(3, true);
    assertThat(settledFor(3)).isFalse();

    nowNanos += TaskBoard.SETTLING.toNanos();
    assertThat(settledFor(3)).isTrue();
    assertThat(settledFor(Lookup.UNCONFIRMED)).isFalse();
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
    board.find(new Lookup(List.of("r:2"), true, 1));

    assertThat(board.post(report).cancel()).containsExactly("r:2");
    assertThat(board.post(report).cancel()).containsExactly("r:2");
  }

  @Test
  void requestsThatWereWaitedForDoNotPushOutABackgroundResult() {
    board.post(new Report(List.of(state(0, true, "done"))));
    for (int number = 1; number < 1500; number++) {
      board.post(new Report(List.of(state(number, false, "done"))));
    }

    assertThat(board.find(new Lookup(List.of("r:0", "r:1"), false, 1)).entries())
        .extracting(entry -> entry.state().label().id())
        .containsExactly("r:0");
  }

  @Test
  void aTasksDescriptionIsKeptShort() {
    var label = new TaskState.Label("r", 1, "a", "😀".repeat(400_000), 0, true);

    assertThat(label.description()).hasSizeLessThan(2100).endsWith("😀...");
  }

  private boolean settledFor(long mapVersion) {
    return board.find(new Lookup(List.of(), false, mapVersion)).settled();
  }

  private Entry find(String id) {
    return board.find(new Lookup(List.of(id), false, 1)).entries().getFirst();
  }

  private static TaskState state(int number, boolean background, String result) {
    return new TaskState(
        new TaskState.Label("r", number, "a", "d", 0, background), 0, false, "{}", result);
  }
}
