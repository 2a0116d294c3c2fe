package io.evenkeel.placement.counts;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
  private final SimWorld world = new SimWorld(1);
  private final SimNode loop = world.boot(new Address("server", 1));
  private final WriteQueue writes = new WriteQueue(loop);
  private final List<String> ran = new ArrayList<>();

  @Test
  void aCensusPassesTheWritesThatWait() {
    List.of("a", "b", "c").forEach(name -> writes.execute(() -> ran.add(name)));
    takeCensus();

    assertThat(ran).containsExactly("a", "census", "b", "c");
  }

  @Test
  void itPassesNoMoveAndNoMovePassesAWrite() {
    List.of("a", "b", "c").forEach(name -> writes.execute(() -> ran.add(name)));
    writes.executeInTurn(() -> ran.add("move"));
    takeCensus();

    assertThat(ran).containsExactly("a", "b", "c", "move", "census");
  }

  private void takeCensus() {
    loop.execute(() -> ran.add("census"));
    world.runFor(Duration.ofSeconds(1));
  }
}
