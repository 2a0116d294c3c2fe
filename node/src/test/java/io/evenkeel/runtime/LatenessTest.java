package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LatenessTest {
  private final SimWorld world = new SimWorld(1);
  private final SimNode asker = world.boot(new Address("asker", 1));
  private final SimNode peer = world.boot(new Address("peer", 1));
  private final Lateness lateness = asker.calls().lateness();

  @Test
  void aPeerIsLateUntilItHasAnsweredAllThatIsOverdue() {
    Lateness.Debt first = lateness.overdue(peer.self());
    Lateness.Debt second = lateness.overdue(peer.self());

    first.settle();
    assertThat(lateness.isLate(peer.self())).isTrue();
    second.settle();
    assertThat(lateness.isLate(peer.self())).isFalse();
  }

  @Test
  void aRequestThatWasLostIsForgivenAndThePingsEnd() {
    var _ = lateness.overdue(peer.self());

    runMillis(900);
    assertThat(lateness.isLate(peer.self())).isTrue();
    runMillis(200);
    assertThat(lateness.isLate(peer.self())).isFalse();
    long sent = asker.messagesSent();
    runMillis(1000);
    assertThat(asker.messagesSent()).isEqualTo(sent);
  }

  @Test
  void aFrozenPeerIsLateThenLostAndAtOnceNeitherWhenItWakes() {
    peer.pause();
    lateness.suspect(peer.self());

    runMillis(110);
    assertThat(lateness.isLate(peer.self())).isTrue();
    assertThat(lateness.isLost(peer.self())).isFalse();
    runMillis(1400);
    assertThat(lateness.isLost(peer.self())).isTrue();
    peer.resume();
    runMillis(3);
    assertThat(lateness.isLate(peer.self())).isFalse();
  }

  @Test
  void theAskersOwnPauseLosesNobody() {
    world.cut(peer.self(), asker.self());
    lateness.suspect(peer.self());

    asker.pause();
    runMillis(5000);
    asker.resume();
    runMillis(10);

    assertThat(lateness.isLost(peer.self())).isFalse();
  }

  @Test
  void falseAlarmsLengthenThePatienceAndCalmRestoresIt() {
    long least = lateness.patienceNanos();
    for (int alarm = 0; alarm < 10; alarm++) {
      peer.pause();
      lateness.suspect(peer.self());
      runMillis(150);
      peer.resume();
      runMillis(100);
    }

    assertThat(lateness.patienceNanos()).isGreaterThan(2 * least);
    runMillis(10_000);
    assertThat(lateness.patienceNanos()).isEqualTo(least);
  }

  private void runMillis(int millis) {
    world.runFor(Duration.ofMillis(millis));
  }
}
