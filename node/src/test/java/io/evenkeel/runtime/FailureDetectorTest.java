package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private final SimWorld world = new SimWorld(1);
  private final SimNode asker = world.boot(new Address("asker", 1));
  private final SimNode peer = world.boot(new Address("peer", 1));
  private final FailureDetector detector = asker.calls().detector();

  @Test
  void aPeerIsSlowUntilItHasAnsweredAllThatIsOverdue() {
    FailureDetector.Debt first = detector.overdue(peer.self());
    FailureDetector.Debt second = detector.overdue(peer.self());

    first.settle();
    assertThat(detector.isHealthy(peer.self())).isFalse();
    second.settle();
    assertThat(detector.isHealthy(peer.self())).isTrue();
  }

  @Test
  void aRequestThatWasLostIsForgivenAndThePingsEnd() {
    var _ = detector.overdue(peer.self());

    runMillis(900);
    assertThat(detector.isHealthy(peer.self())).isFalse();
    runMillis(200);
    assertThat(detector.isHealthy(peer.self())).isTrue();
    long sent = asker.messagesSent();
    runMillis(1000);
    assertThat(asker.messagesSent()).isEqualTo(sent);
  }

  @Test
  void aFrozenPeerIsSlowThenLostAndAtOnceNeitherWhenItWakes() {
    peer.pause();
    detector.watch(peer.self());

    runMillis(110);
    assertThat(detector.isHealthy(peer.self())).isFalse();
    assertThat(detector.isLost(peer.self())).isFalse();
    runMillis(1400);
    assertThat(detector.isLost(peer.self())).isTrue();
    peer.resume();
    runMillis(3);
    assertThat(detector.isHealthy(peer.self())).isTrue();
  }

  @Test
  void theAskersOwnPauseLosesNobody() {
    world.cut(peer.self(), asker.self());
    detector.watch(peer.self());

    asker.pause();
    runMillis(5000);
    asker.resume();
    runMillis(10);

    assertThat(detector.isLost(peer.self())).isFalse();
  }

  @Test
  void falseAlarmsLengthenThePatienceAndCalmRestoresIt() {
    long least = detector.patienceNanos();
    for (int alarm = 0; alarm < 10; alarm++) {
      peer.pause();
      detector.watch(peer.self());
      runMillis(150);
      peer.resume();
      runMillis(100);
    }

    assertThat(detector.patienceNanos()).isGreaterThan(2 * least);
    runMillis(10_000);
    assertThat(detector.patienceNanos()).isEqualTo(least);
  }

  @Test
  void aFrozenPeerIsSoonSuspectHoweverSlowThePingsHaveBeen() {
    for (int alarm = 0; alarm < 60; alarm++) {
      peer.pause();
      detector.watch(peer.self());
      runMillis(alarm < 30 ? 50 : 150);
      peer.resume();
      runMillis(100);
    }
    peer.pause();
    detector.watch(peer.self());
    runMillis(310);

    assertThat(detector.stateOf(peer.self())).isEqualTo(PeerState.SUSPECT);
  }

  private void runMillis(int millis) {
    world.runFor(Duration.ofMillis(millis));
  }
}
