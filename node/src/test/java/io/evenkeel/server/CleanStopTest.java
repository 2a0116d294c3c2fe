package io.evenkeel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.coordinator.Rig;
import io.evenkeel.map.Command;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CleanStopTest {
  @Test
  void aLeaderThatWasDeposedUnawaresConfirmsNoStop() {
    var rig = new Rig(1, 3);
    List<Rig.Follower> servers = IntStream.range(0, 3).mapToObj(rig::server).toList();
    rig.await("the layout", () -> rig.leadersMap().laidOut());
    rig.world.runFor(Duration.ofSeconds(5));
    Rig.Follower server = servers.getFirst();
    Replica self = rig.leadersMap().serverNamed("server-0").replica();
    assertThat(isStillPresent(rig, server, self)).isTrue();

    SimNode deposed = rig.coordinators.node(rig.coordinators.leader());
    deposed.driftClock(-0.99); // So that it does not give up the lead by itself.
    Set<Address> apart = Set.of(deposed.self(), server.node().self());
    rig.world.filter((from, to, _) -> apart.contains(from) != apart.contains(to));
    rig.world.runFor(Duration.ofSeconds(20));
    assertThat(rig.submit(new Command.DeclareLost(self.server())))
        .isInstanceOf(Outcome.Applied.class);

    assertThat(server.maps().current().server(self.server()).state())
        .isEqualTo(ServerInfo.State.UP);
    assertThat(isStillPresent(rig, server, self)).isFalse();
  }

  private static boolean isStillPresent(Rig rig, Rig.Follower server, Replica self) {
    return rig.await(CleanStop.isStillPresent(self, server.maps(), server.coordinators()));
  }
}
