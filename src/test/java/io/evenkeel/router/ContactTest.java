package io.evenkeel.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Permit;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ContactTest {
  private long nowNanos;
  private boolean connected = true;
  private boolean answered;
  private final Contact contact = new Contact(() -> nowNanos, this::takeAnswer, this::ping);

  @Test
  void anIdleRouterKeepsItselfInTouch() {
    Permit permit = contact.permit();
    run(Duration.ofMinutes(1));

    assertThat(permit.state()).isEqualTo(Permit.State.HOLDS);
  }

  @Test
  void aRequestFromBeforeACutChangesNothingAfterIt() {
    Permit before = contact.permit();
    connected = false;
    run(Contact.SILENCE);
    connected = true;
    Permit after = contact.permit();
    run(Duration.ofSeconds(10));

    assertThat(before.state()).isEqualTo(Permit.State.ENDED);
    assertThat(after.state()).isEqualTo(Permit.State.HOLDS);
  }

  @Test
  void aSuspendedMachineCountsAsCutOffWhateverItReadsFirst() {
    Permit permit = contact.permit();
    nowNanos += Contact.SILENCE.toNanos();
    answered = true;
    assertThat(permit.state()).isEqualTo(Permit.State.IN_DOUBT);

    contact.tick();
    assertThat(permit.state()).isEqualTo(Permit.State.ENDED);
  }

  private void run(Duration time) {
    for (long tick = 0; tick < time.dividedBy(Contact.TICK); tick++) {
      nowNanos += Contact.TICK.toNanos();
      contact.tick();
    }
  }

  private void ping() {
    answered = connected;
  }

  private boolean takeAnswer() {
    boolean was = answered;
    answered = false;
    return was;
  }
}
