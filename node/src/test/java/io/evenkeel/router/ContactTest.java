package io.evenkeel.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContactTest {
  private long nowNanos;
  private int coordinators = 3;
  private int members = 3;
  private final Contact contact =
      new Contact(() -> nowNanos, () -> ofThree(coordinators), () -> ofThree(members));

  @ParameterizedTest
  @CsvSource({"2, 0, HOLDS", "0, 2, HOLDS", "1, 1, ENDED"})
  void mostCoordinatorsOrMostOfAGroupKeepItInTouch(int some, int others, Permit.State state) {
    Permit permit = contact.permit(Duration.ZERO);
    coordinators = some;
    members = others;
    run(Duration.ofMinutes(1));

    assertThat(permit.state()).isEqualTo(state);
  }

  @Test
  void aRequestThatWasReadBeforeACutChangesNothingAfterIt() {
    coordinators = 0;
    members = 0;
    run(Contact.SILENCE);
    coordinators = 3;
    Permit pipelined = contact.permit(Contact.SILENCE);
    Permit after = contact.permit(Duration.ZERO);
    run(Duration.ofSeconds(10));

    assertThat(pipelined.state()).isEqualTo(Permit.State.ENDED);
    assertThat(after.state()).isEqualTo(Permit.State.HOLDS);
  }

  @Test
  void afterAShorterCutARequestWaitsAsLongAgainForItsClientsClose() {
    Permit permit = contact.permit(Duration.ZERO);
    coordinators = 0;
    members = 0;
    run(Duration.ofSeconds(1));
    assertThat(permit.state()).as("when a write would be resent").isEqualTo(Permit.State.SUSPENDED);

    coordinators = 3;
    run(Duration.ofMillis(1200));
    assertThat(permit.state()).isEqualTo(Permit.State.SUSPENDED);
    assertThat(contact.permit(Duration.ZERO).state()).isEqualTo(Permit.State.HOLDS);

    run(Duration.ofSeconds(1));
    assertThat(permit.state()).isEqualTo(Permit.State.HOLDS);
  }

  @Test
  void noRequestWaitsWhileTheCoordinatorsAreDown() {
    Permit permit = contact.permit(Duration.ZERO);
    coordinators = 0;
    for (int tick = 0; tick < 100; tick++) {
      run(Contact.TICK);
      assertThat(permit.state()).isEqualTo(Permit.State.HOLDS);
    }
  }

  @Test
  void aSuspendedMachineCountsAsCutOff() {
    Permit permit = contact.permit(Duration.ZERO);
    nowNanos += Contact.SILENCE.toNanos();
    assertThat(permit.state()).isEqualTo(Permit.State.SUSPENDED);

    run(Duration.ofSeconds(1));
    assertThat(permit.state()).isEqualTo(Permit.State.ENDED);
  }

  @ParameterizedTest
  @CsvSource({"0", "300"})
  void aRequestThatLayInAFrozenRouterIsStale(int millisUntilItBegins) {
    var queued = Arrived.at(nowNanos);
    run(Duration.ofSeconds(5));
    assertThat(contact.hasHeld(queued)).isFalse();

    var early = Arrived.at(nowNanos);
    nowNanos += Duration.ofSeconds(1).toNanos();
    var late = Arrived.at(nowNanos);
    run(Duration.ofMillis(millisUntilItBegins));

    assertThat(contact.hasHeld(early)).isTrue();
    assertThat(contact.hasHeld(late)).isFalse();
  }

  @Test
  void onlyALongSilenceMakesItLost() {
    coordinators = 0;
    members = 0;
    run(Contact.SILENCE);
    assertThat(contact.isLost()).isFalse();
    run(Contact.LOST);
    assertThat(contact.isLost()).isTrue();
    members = 3;
    run(Contact.SILENCE);
    assertThat(contact.isLost()).isFalse();
  }

  private void run(Duration time) {
    for (long tick = 0; tick < time.dividedBy(Contact.TICK); tick++) {
      nowNanos += Contact.TICK.toNanos();
      contact.tick();
    }
  }

  private static List<CompletableFuture<Boolean>> ofThree(int answering) {
    return IntStream.range(0, 3)
        .mapToObj(node -> CompletableFuture.completedFuture(node < answering))
        .toList();
  }
}
