package io.evenkeel.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DetourNetworkTest {
  record Who() implements NodeRequest<Address> {}

  @Test
  void aCallAndItsReplyGetRoundACutLinkThoughHostsHaveColons() {
    var world = new SimWorld(1);
    SimNode asker = world.boot(new Address("fe80::2", 9250));
    SimNode between = world.boot(new Address("::1", 9310));
    SimNode far = world.boot(new Address("fe80::3", 9311));
    far.calls().serve(Who.class, far, _ -> completedFuture(far.self()));
    world.cut(asker.self(), far.self());
    world.cut(far.self(), asker.self());

    var second = Duration.ofSeconds(1);
    var direct = asker.calls().call(far.self(), new Who(), second);
    var round =
        asker.calls().call(DetourNetwork.through(between.self(), far.self()), new Who(), second);
    world.runFor(second.multipliedBy(2));

    assertThat(direct).isCompletedExceptionally();
    assertThat(round).isCompletedWithValue(far.self());
  }
}
