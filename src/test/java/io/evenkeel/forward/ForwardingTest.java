package io.evenkeel.forward;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Layout;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Request;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ForwardingTest {
  private static final int SERVERS = 144;
  private static final Duration TIMEOUT = Duration.ofMillis(200);

  record Who(boolean forwardable) implements Request<Address> {}

  private final SimWorld world = new SimWorld(1);
  private final ClusterMap map = Layout.example(SERVERS, 24, 3, 1);
  private final List<SimNode> servers = new ArrayList<>();
  private final SimNode router = world.boot(new Address("router", 1));
  private final Set<Address> routersPeers = new HashSet<>();
  private final List<Integer> relays = Ranges.of(map).relays(map, 0, router.self());
  private final int plain = relays.getLast();

  ForwardingTest() {
    for (ServerInfo server : map.servers()) {
      SimNode node = world.boot(server.address());
      node.calls().serve(Who.class, node, _ -> completedFuture(node.self()));
      servers.add(node);
    }
    router.network().useForwarders(router, router.calls().lateness(), () -> map, 64);
    world.filter(
        (from, to, _) -> {
          if (from.equals(router.self()) || to.equals(router.self())) {
            routersPeers.add(from.equals(router.self()) ? to : from);
          }
          return false;
        });
  }

  @Test
  void aRouterReachesEveryServerAndTalksToTwoInEachRange() {
    for (int id = 0; id < SERVERS; id++) {
      assertThat(ask(id)).isEqualTo(address(id));
    }
    assertThat(routersPeers).hasSize(2 * 12);
  }

  @Test
  void aSmallClusterAndOtherMessagesGoDirectly() {
    var other = router.calls().call(address(plain), new Who(false), TIMEOUT);
    world.runUntil(other::isDone, TIMEOUT);
    router.network().useForwarders(router, router.calls().lateness(), () -> map, SERVERS);

    assertThat(ask(plain)).isEqualTo(address(plain));
    assertThat(other).isCompletedWithValue(address(plain));
    assertThat(routersPeers).containsExactly(address(plain));
  }

  @Test
  void aDeadServerIsReportedThroughItsForwarder() {
    servers.get(plain).crash(false);

    assertThat(ask(plain)).isEqualTo(CallException.Kind.UNREACHABLE);
  }

  @Test
  void aFrozenForwarderCostsOneTryAndIsUsedAgainOnceItWakes() {
    SimNode forwarder = servers.get(relays.getFirst());
    forwarder.pause();
    assertThat(ask(plain)).isEqualTo(CallException.Kind.TIMED_OUT);
    assertThat(ask(plain)).isEqualTo(address(plain));

    forwarder.resume();
    world.runFor(TIMEOUT);
    routersPeers.clear();
    assertThat(ask(plain)).isEqualTo(address(plain));
    assertThat(routersPeers).containsExactly(forwarder.self());
  }

  @Test
  void aServerThatItsForwarderCannotReachIsTriedThroughAnother() {
    world.cut(address(relays.getFirst()), address(plain));
    assertThat(ask(plain)).isEqualTo(CallException.Kind.TIMED_OUT);
    world.runFor(Duration.ofMillis(600));

    assertThat(ask(plain)).isEqualTo(address(plain));
    assertThat(routersPeers).doesNotContain(address(plain));
  }

  @Test
  void aDetourLeavesTheForwarderThatWasUsedAndNotOneThatWasPassedOver() {
    servers.get(relays.getFirst()).pause();
    world.cut(address(relays.get(1)), address(plain));
    assertThat(ask(plain)).isEqualTo(CallException.Kind.TIMED_OUT);
    assertThat(ask(plain)).isEqualTo(CallException.Kind.TIMED_OUT);
    world.runFor(Duration.ofMillis(400));

    assertThat(ask(plain)).isEqualTo(address(plain));
  }

  @Test
  void withEveryForwarderSilentMessagesGoDirectly() {
    relays.stream().limit(Ranges.RELAYS).forEach(id -> servers.get(id).crash(true));
    for (int i = 0; i < 15; i++) {
      ask(plain);
    }

    assertThat(ask(plain)).isEqualTo(address(plain));
  }

  @Test
  void aReturnAddressSurvivesColonsInHosts() {
    var back = new ReturnAddress(new Address("::1", 9310), new Address("fe80::2", 9250));

    assertThat(ReturnAddress.unpack(back.pack())).isEqualTo(back);
    assertThat(ReturnAddress.unpack(back.sender())).isNull();
  }

  @Test
  void everyRangeHasEnoughRelaysAtAnySize() {
    for (int size = 3; size <= 70; size++) {
      ClusterMap sized = Layout.example(size, 1, 2, 1);
      Ranges ranges = Ranges.of(sized);
      for (int id = 0; id < size; id++) {
        assertThat(ranges.relays(sized, ranges.containing(id), router.self()))
            .contains(id)
            .doesNotHaveDuplicates()
            .hasSize(Math.min(size, ranges.width()));
      }
    }
  }

  private Address address(int server) {
    return map.server(server).address();
  }

  /** The address that answered, or the kind of failure. */
  private Object ask(int server) {
    var reply =
        router
            .calls()
            .call(address(server), new Who(true), TIMEOUT)
            .<Object>handle(
                (who, failure) ->
                    who != null ? who : ((CallException) Futures.cause(failure)).kind());
    world.runUntil(reply::isDone, TIMEOUT.multipliedBy(2));
    return reply.join();
  }
}
