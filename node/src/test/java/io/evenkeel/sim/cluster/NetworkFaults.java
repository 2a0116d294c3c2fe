package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.sim.cluster.Faults.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The faults that cut links, and lose, repeat or delay messages. */
final class NetworkFaults {
  private static final Duration PAST_GIVING_UP = Duration.ofSeconds(23);

  private final SimCluster cluster;
  private final SimWorld world;
  private final Spells spells;
  private boolean writesWereHeld;

  NetworkFaults(SimCluster cluster, Spells spells) {
    this.cluster = cluster;
    this.spells = spells;
    world = cluster.world;
  }

  void isolate(Kind kind, Address address) {
    spells.during(kind, address, () -> world.isolate(address), () -> world.reconnect(address));
  }

  List<Address> someAddresses(double share) {
    return cluster.addresses().stream().filter(_ -> cluster.random().nextDouble() < share).toList();
  }

  /** They keep each other's leases fresh, while the member that is left has the coordinators. */
  List<Address> majorityOfAGroup() {
    ClusterMap map = cluster.map();
    List<Integer> servers = cluster.any(map.groups()).inSyncServers();
    Integer left = cluster.any(servers);
    return servers.stream()
        .filter(id -> !id.equals(left))
        .map(id -> map.server(id).address())
        .toList();
  }

  /** They arrive after the router has given up on them, and their ids have been written again. */
  void holdWrites(Kind kind, RouterProcess router) {
    Duration length = PAST_GIVING_UP.plus(cluster.upTo(Spells.LONGEST));
    if (!writesWereHeld) {
      writesWereHeld = true;
      spells.during(kind, router, length, () -> world.holdBulk(router.address, length), () -> {});
    }
  }

  void cutOneSide(Kind kind, List<Address> one) {
    boolean deaf = cluster.random().nextBoolean();
    cut(kind, deaf ? cluster.addresses() : one, deaf ? one : cluster.addresses());
  }

  void partition(Kind kind, List<Address> side) {
    var others = new ArrayList<>(cluster.addresses());
    others.removeAll(side);
    spells.during(
        kind,
        side,
        () -> {
          eachLink(side, others, world::cut);
          eachLink(others, side, world::cut);
        },
        () -> {
          eachLink(side, others, world::mend);
          eachLink(others, side, world::mend);
        });
  }

  void cut(Kind kind, List<Address> senders, List<Address> receivers) {
    spells.during(
        kind,
        senders + " to " + receivers,
        () -> eachLink(senders, receivers, world::cut),
        () -> eachLink(senders, receivers, world::mend));
  }

  private static void eachLink(
      List<Address> senders, List<Address> receivers, BiConsumer<Address, Address> action) {
    senders.forEach(from -> receivers.forEach(to -> action.accept(from, to)));
  }

  void badWeather(Kind kind) {
    var random = cluster.random();
    var weather =
        new SimWorld.Weather(
            cluster.upTo(Duration.ofMillis(100)),
            random.nextDouble(0.2),
            cluster.upTo(Duration.ofSeconds(10)),
            random.nextDouble(0.3),
            random.nextDouble(0.3));
    spells.during(
        kind, weather, () -> world.weather(weather), () -> world.weather(SimWorld.Weather.CALM));
  }
}
