package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls.Ticket;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Wish;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrecedenceTest {
  private static final Command CHANGE = new Command.DeleteIndex(1);
  private static final Wish PRESENT = Wish.of(List.of("index", "jobs", "settings"), "created");
  private static final Wish ABSENT = Wish.absent(List.of("index", "jobs"));

  private long nowNanos;
  private long requests;
  private final Precedence precedence = new Precedence(() -> nowNanos);

  /** The later request came at 0. The link makes the other's date uncertain. */
  @ParameterizedTest
  @CsvSource({
    "5, 0, false, true",
    "20, 0, true, false",
    "0, 100, false, false",
    "0, 100, true, true",
    "0, 300, true, false"
  })
  void anUncertainDateIsTakenOnlyOnTheLastTry(
      int millisEarlier, int linkMillis, boolean lastTry, boolean admitted) {
    assertThat(admits(intent(PRESENT, 0, false), 0)).isTrue();
    nowNanos += nanos(1_000);

    assertThat(admits(intent(ABSENT, 1_000 + millisEarlier, lastTry), linkMillis))
        .isEqualTo(admitted);
  }

  @Test
  void aRequestIsNotLateForItsOwnEntryFromAnEarlierLeader() {
    List<Wish> wishes = List.of(PRESENT, Wish.absent(List.of("index", "*", "aliases")));
    var logged = new Command.NoteIntent(7, wishes, 0, 0, true, false);
    nowNanos += nanos(2_000);
    precedence.applied(new Operation.Batch(List.of(CHANGE, logged)), ClusterMap.EMPTY);

    assertThat(admits(intent(ABSENT, 2_000, true), 0)).as("another request").isFalse();
    assertThat(admits(new Command.NoteIntent(7, wishes, nanos(2_000), 0, true, false), 0)).isTrue();
  }

  @Test
  void aCheckpointRefusesTheRequestsThatAreOlder() {
    precedence.applied(new Operation.Inherit(MapState.Snapshot.EMPTY), ClusterMap.EMPTY);
    nowNanos += nanos(100);

    assertThat(admits(intent(ABSENT, 200, true), 0)).isFalse();
    assertThat(admits(intent(ABSENT, 50, true), 0)).isTrue();
  }

  @Test
  void noNumberOfOtherRequestsMakesOneForgotten() {
    assertThat(admits(intent(PRESENT, 0, false), 0)).isTrue();
    for (int i = 0; i < 21_000; i++) {
      Command other = intent(Wish.absent(List.of("pin", "word" + i)), 0, false);
      precedence.applied(new Operation.Batch(List.of(other)), ClusterMap.EMPTY);
    }

    assertThat(admits(intent(ABSENT, 100, true), 0)).isFalse();
  }

  private Command.NoteIntent intent(Wish wish, int ageMillis, boolean lastTry) {
    return new Command.NoteIntent(
        100 + requests++, List.of(wish), nanos(ageMillis), 0, lastTry, false);
  }

  private boolean admits(Command.NoteIntent intent, int linkMillis) {
    return precedence.admits(List.of(CHANGE, intent), new Ticket(0, nowNanos - nanos(linkMillis)));
  }

  private static long nanos(int millis) {
    return Duration.ofMillis(millis).toNanos();
  }
}
