package io.evenkeel.sim.cluster;

import io.evenkeel.http.SimHttp;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.RouterBeacon;
import io.evenkeel.map.RouterRoster;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.client.RemoteDocuments;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.sim.SimNode;
import java.util.ArrayList;
import java.util.List;

/**
 * One simulated router across its restarts: the map, and the clients of servers and coordinators.
 */
final class RouterProcess {
  final Address address;
  SimNode node;
  MapFollower maps;
  RemoteCoordinators coordinators;
  DocumentClient documents;
  RouterRoster roster;

  /** A whole router has this in place of those three. */
  SimHttp http;

  private final SimCluster cluster;
  private final List<Runnable> onDeath = new ArrayList<>();

  RouterProcess(SimCluster cluster, int number) {
    this.cluster = cluster;
    address = new Address("router-" + number, 1);
    start();
  }

  private void start() {
    List<Address> seeds = cluster.servers.stream().limit(8).map(s -> s.address).toList();
    node = cluster.world.boot(address);
    maps = MapFollower.start(cluster.config, seeds, node, node.network());
    maps.subscribe(Runnable::run, cluster.maps::saw);
    if (cluster.whole != null) {
      node.threads().within(() -> http = cluster.whole.startRouter(cluster.config, this));
      return;
    }
    coordinators = new RemoteCoordinators(cluster.config, maps, node, node.calls());
    new RouterBeacon(
            cluster.config.coordinators(), maps, node, node.network(), coordinators.bypass())
        .start();
    roster = RouterRoster.join(cluster.config.coordinators(), node, node.calls());
    documents =
        new RemoteDocuments(
            RemoteDocuments.Loops.of(node),
            node.network(),
            node.calls(),
            maps,
            MemoryBudget.ofHeap());
  }

  void startIfDown() {
    if (!node.isAlive()) {
      start();
    }
  }

  void kill() {
    node.crash(false);
    onDeath.forEach(Runnable::run);
    onDeath.clear();
  }

  /** Runs the task if this run of the router dies, as a client would see its connection break. */
  void onDeath(Runnable task) {
    onDeath.add(task);
  }

  @Override
  public String toString() {
    return address.host();
  }
}
