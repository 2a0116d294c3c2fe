package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Registration;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.sim.SimCoordinators;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Simulated coordinators, a client of theirs, and servers that only register and follow the map.
 */
public final class Rig {
  /** A node that follows the map. */
  public record Follower(SimNode node, MapFollower maps, RemoteCoordinators coordinators) {}

  public final SimWorld world;
  final ClusterConfig cluster;
  public final SimCoordinators coordinators;
  final Follower client;

  public Rig(long seed, int coordinatorCount) {
    this(seed, SimCoordinators.cluster(coordinatorCount, 3, 6, 3));
  }

  Rig(long seed, ClusterConfig cluster) {
    this(new SimWorld(seed), cluster, new Address("router-0", 1));
  }

  Rig(SimWorld world, ClusterConfig cluster, Address router) {
    this.cluster = cluster;
    this.world = world;
    coordinators = new SimCoordinators(world, cluster, new Tuning(Duration.ofSeconds(10), 16));
    client = follower(router, List.of());
    await("the coordinators to work", coordinators::allWork);
  }

  Follower follower(Address address, List<Address> seeds) {
    SimNode node = world.boot(address);
    return follower(node, MapFollower.start(cluster, seeds, node, node));
  }

  private Follower follower(SimNode node, MapFollower maps) {
    return new Follower(node, maps, new RemoteCoordinators(cluster, maps, node, node.calls()));
  }

  public Follower server(int i) {
    return server(i, false);
  }

  Follower server(int i, boolean holdsGroups) {
    return server(FirstAssignment.exampleServer(i), holdsGroups);
  }

  Follower server(Command.RegisterServer self, boolean holdsGroups) {
    return server(self, holdsGroups, ClusterMap.EMPTY);
  }

  /** Starts a new run of a server whose disk has kept that map. */
  Follower restart(int i, ClusterMap kept) {
    return restart(i, kept, FirstAssignment.exampleServer(i).address());
  }

  Follower restart(int i, ClusterMap kept, Address address) {
    Command.RegisterServer first = FirstAssignment.exampleServer(i);
    var self =
        new Command.RegisterServer(
            first.name(), address, first.machine(), first.zone(), world.random().nextLong());
    return server(self, true, kept);
  }

  private Follower server(Command.RegisterServer self, boolean holdsGroups, ClusterMap kept) {
    SimNode node = world.boot(self.address());
    Follower server = follower(node, MapFollower.forServer(cluster, self.name(), kept, node, node));
    var _ =
        Registration.start(
            self,
            holdsGroups,
            server.maps(),
            server.coordinators(),
            server.node(),
            server.node().calls(),
            List::of,
            () -> Level.AMPLE,
            () -> false,
            () -> 0);
    return server;
  }

  public void await(String what, BooleanSupplier condition) {
    assertThat(world.runUntil(condition, Duration.ofSeconds(60)))
        .as("seed %d: waiting for %s", world.seed(), what)
        .isTrue();
  }

  public <T> T await(CompletableFuture<T> future) {
    await("a reply", future::isDone);
    return future.join();
  }

  public Outcome submit(Command command) {
    return await(client.coordinators().submit(command));
  }

  Outcome tryToPin(String word) {
    return submit(new Command.PinWords(List.of(word), List.of()));
  }

  /** A write whose survival is easy to check. */
  void pin(String word) {
    assertThat(tryToPin(word)).as("seed %d", world.seed()).isInstanceOf(Outcome.Applied.class);
  }

  /** The leader's map, once there is one. */
  public ClusterMap leadersMap() {
    await("a leader", () -> coordinators.leader() >= 0);
    return coordinators.get(coordinators.leader()).map();
  }
}
