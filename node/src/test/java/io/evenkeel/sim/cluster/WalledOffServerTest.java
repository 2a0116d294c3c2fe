package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that the leading coordinator reaches only through another. */
class WalledOffServerTest {
  private static void cut(Outages run, Address server, Stream<Address> others) {
    others
        .filter(other -> !other.equals(server))
        .forEach(
            other -> {
              run.world.cut(server, other);
              run.world.cut(other, server);
            });
  }

  private static Address coordinator(Outages run, int placesAfterLeader) {
    int index = (run.cluster.coordinators.leader() + placesAfterLeader) % 3;
    return run.cluster.config.coordinators().get(index);
  }

  /** It must be down from the 15th second on, and be replaced within so many more. */
  private static Outages wallOff(int id, int seconds) {
    var run = new Outages(id, 6, 1, 24).settle();
    Address spared = coordinator(run, 1);
    cut(
        run,
        run.cluster.map().server(id).address(),
        run.cluster.addresses().stream().filter(each -> !each.equals(spared)));
    run.runMillis(15_000);

    for (int second = 0; second < seconds; second++) {
      assertThat(run.cluster.map().server(id).live()).isFalse();
      run.runMillis(1_000);
    }
    assertThat(run.cluster.map().groups())
        .allMatch(group -> !group.members().contains(id) && group.inSync().size() == 3);
    return run;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void itIsDownAndIsReplacedWhileNoOtherServerReachesItAndThenReturnsByItself(int id) {
    Outages run = wallOff(id, 65);

    run.world.heal();
    run.runMillis(15_000);
    assertThat(run.cluster.map().server(id).live()).isTrue();
  }

  /** Only a real server starts its next run by itself, which {@code ReturnedServerIT} shows. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void afterItsRetirementItHearsThatItIsLostAndItsNextRunJoins(int id) {
    Outages run = wallOff(id, 120);
    ServerInfo lost = run.cluster.map().server(id);
    ServerProcess process = run.servers(each -> each.address.equals(lost.address())).getFirst();
    long healedNanos = run.world.nowNanos();
    run.world.heal();
    run.cluster.await(
        () -> process.maps.current().server(id).state() == ServerInfo.State.GONE,
        Duration.ofSeconds(15),
        () -> "it has not heard that it is lost");
    process.kill();
    process.start();
    run.runMillis(15_000 - (run.world.nowNanos() - healedNanos) / 1_000_000);
    assertThat(run.cluster.map().serverNamed(lost.name()).live()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itRejoinsOnceTheOtherServersReachItAgain(int id) {
    var run = new Outages(id, 6, 1, 24).settle();
    Address server = run.cluster.map().server(id).address();
    cut(run, server, run.cluster.addresses().stream());
    run.runMillis(20_000);
    assertThat(run.cluster.map().server(id).live()).isFalse();

    run.world.heal();
    cut(run, server, Stream.of(coordinator(run, 0)));

    run.cluster.awaitRest(Duration.ofSeconds(30));
  }
}
