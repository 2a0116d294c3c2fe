package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.coordinator.Rig.Follower;
import io.evenkeel.map.Command.RegisterServer;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two runs of one server's name, at two addresses. */
class SecondRunTest {
  private final Rig rig = new Rig(1, 3);
  private final RegisterServer first = FirstAssignment.exampleServer(0);
  private final RegisterServer second =
      new RegisterServer(
          first.name(), new Address("elsewhere", 1), first.machine(), first.zone(), 99);

  @Test
  void theFirstLeavesTheNameToTheSecondForAsLongAsThatRuns() {
    IntStream.range(0, 3).forEach(rig::server);
    rig.await("the layout", () -> rig.coordinators.map().laidOut());
    Follower newer = rig.server(second, false);
    rig.await("the second run", () -> holder().bootId() == second.bootId());

    assertThat(
            rig.world.runUntil(() -> holder().bootId() != second.bootId(), Duration.ofSeconds(30)))
        .isFalse();

    newer.node().crash(false);
    rig.await("the first run", () -> holder().bootId() == first.bootId() && holder().live());
  }

  private ServerInfo holder() {
    return rig.coordinators.map().serverNamed(first.name());
  }
}
