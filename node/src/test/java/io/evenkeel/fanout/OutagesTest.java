package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Share;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OutagesTest {
  private static final Share SHARE = new Share(1, 2);

  private final SimWorld world = new SimWorld(1);
  private final SimNode router = world.boot(new Address("router", 1));
  private final Outages outages = new Outages(router, router.calls().detector());

  @Test
  void askingBeginsNoOutage() {
    assertThat(outages.hasLasted(1, SHARE)).isFalse();
    world.runFor(Duration.ofSeconds(2));
    outages.meet(1, SHARE);

    assertThat(outages.hasLasted(1, SHARE)).isFalse();
  }

  @Test
  void norDoesItProlongOne() {
    outages.meet(1, SHARE);
    world.runFor(Duration.ofSeconds(3));
    assertThat(outages.hasLasted(1, SHARE)).isTrue();
    world.runFor(Duration.ofSeconds(3));

    assertThat(outages.hasLasted(1, SHARE)).isFalse();
  }
}
