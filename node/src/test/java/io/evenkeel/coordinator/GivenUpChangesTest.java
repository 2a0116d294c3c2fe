package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes to the map whose client has stopped waiting. */
class GivenUpChangesTest {
  private static final Command PIN = new Command.PinWords(List.of("late"), List.of());

  private final Rig rig = new Rig(1, 3);
  private Permit.State client = Permit.State.HOLDS;

  @Test
  void aChangeIsNotSentAgainOnceItsClientHasHungUp() {
    assertThat(changeAcrossACut(Permit.State.ENDED)).isInstanceOf(Outcome.Unknown.class);
    assertThat(rig.leadersMap().pinnedWords()).isEmpty();
  }

  @Test
  void aChangeOutlastsACutIfItsClientStillWaits() {
    assertThat(changeAcrossACut(Permit.State.HOLDS)).isInstanceOf(Outcome.Applied.class);
    assertThat(rig.leadersMap().pinnedWords()).containsExactly("late");
  }

  @Test
  void aChangeThatWasHeldUpOnItsWayIsNotTaken() {
    var ticket = (CoordinatorCalls.Ticket) askLeader(new CoordinatorCalls.AskTicket());
    rig.world.runFor(CoordinatorCalls.Ticket.LIFE);

    assertThat(askLeader(new CoordinatorCalls.Submit(List.of(PIN), ticket, false, null)))
        .isInstanceOf(CoordinatorCalls.NotLeader.class);
    assertThat(rig.leadersMap().pinnedWords()).isEmpty();
  }

  private Outcome changeAcrossACut(Permit.State meanwhile) {
    rig.world.isolate(rig.client.node().self());
    var outcome = rig.client.coordinators().submit(PIN, () -> client);
    rig.world.runFor(Duration.ofSeconds(2));
    client = meanwhile;
    rig.world.heal();
    rig.world.runFor(Duration.ofSeconds(10));
    return rig.await(outcome);
  }

  private CoordinatorCalls.Reply askLeader(NodeRequest<CoordinatorCalls.Reply> request) {
    Address leader = rig.cluster.coordinators().get(rig.coordinators.leader());
    return rig.await(rig.client.node().calls().call(leader, request, Duration.ofSeconds(1)));
  }
}
