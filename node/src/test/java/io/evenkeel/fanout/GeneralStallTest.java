package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class GeneralStallTest {
  @Test
  void whenMostServersStallAtOnceNobodyIsAskedToCover() {
    var rig = new FanOutRig(1, 12, 0);
    var stalled = rig.servers.subList(0, 8);
    stalled.forEach(SimNode::pause);
    var answer = rig.begin(rig.shares());
    rig.world.runFor(Duration.ofMillis(500));
    stalled.forEach(SimNode::resume);

    assertThat(rig.world.runUntil(answer::isDone, Duration.ofMillis(20))).isTrue();
    rig.assertComplete(answer.join());
    assertThat(rig.covers).isZero();
  }
}
