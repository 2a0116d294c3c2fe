package io.evenkeel.sim.cluster;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.coordinator.Tuning;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Health;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimCoordinators;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A whole cluster in one seeded world: the real coordinators, servers and document clients. */
final class SimCluster {
  /** A cluster's size. Servers fill machines in turn, and machine m is in zone m mod 3. */
  record Shape(
      int coordinators, int servers, int perMachine, int groups, int groupSize, int routers) {}

  private static final Duration POLL = Duration.ofMillis(250);

  final SimWorld world;
  final Shape shape;
  final ClusterConfig config;
  final SimCoordinators coordinators;
  final List<ServerProcess> servers = new ArrayList<>();
  final List<RouterProcess> routers = new ArrayList<>();
  final MapChecker maps = new MapChecker();

  /** Null if the nodes run only replication and its clients. */
  final @Nullable WholeNodes whole;

  SimCluster(SimWorld world, Shape shape, Tuning tuning) {
    this(world, shape, tuning, null);
  }

  SimCluster(SimWorld world, Shape shape, Tuning tuning, @Nullable WholeNodes whole) {
    this.whole = whole;
    this.world = world;
    this.shape = shape;
    config =
        SimCoordinators.cluster(
            shape.coordinators(), shape.servers(), shape.groups(), shape.groupSize());
    coordinators = new SimCoordinators(world, config, tuning);
    while (servers.size() < shape.servers()) {
      addServer();
    }
    while (routers.size() < shape.routers()) {
      routers.add(new RouterProcess(this, routers.size()));
    }
  }

  ServerProcess addServer() {
    servers.add(new ServerProcess(this, servers.size(), servers.size() / shape.perMachine()));
    return servers.getLast();
  }

  /** Adds servers up to and including the first of a new machine. */
  void addMachine() {
    int last = servers.getLast().machine;
    while (servers.getLast().machine == last) {
      addServer();
    }
  }

  /** The process that runs, or ran, as that server. */
  ServerProcess at(ServerInfo server) {
    return servers.get(Integer.parseInt(server.name().substring("server-".length())));
  }

  /** Runs the task for ever, at random moments that are the given time apart on average. */
  void repeat(double meanMillis, Runnable task) {
    world.after(
        Duration.ofNanos((long) (random().nextExponential() * meanMillis * 1_000_000)),
        () -> {
          task.run();
          repeat(meanMillis, task);
        });
  }

  RandomGenerator random() {
    return world.random();
  }

  <T> T any(List<T> choices) {
    return choices.get(random().nextInt(choices.size()));
  }

  /** A random time up to the longest, with short ones about as likely as long ones. */
  Duration upTo(Duration longest) {
    return Duration.ofNanos((long) (longest.toNanos() * Math.pow(random().nextDouble(), 2)));
  }

  List<Address> addresses() {
    return Stream.of(
            config.coordinators().stream(),
            servers.stream().map(server -> server.address),
            routers.stream().map(router -> router.address))
        .flatMap(addresses -> addresses)
        .toList();
  }

  /** The newest committed map that anyone has. */
  ClusterMap map() {
    ClusterMap coordinated = coordinators.map();
    return coordinated.version() > maps.newest().version() ? coordinated : maps.newest();
  }

  /** What keeps the cluster from being whole and at rest, or nothing. */
  List<String> unrest() {
    ClusterMap map = map();
    var found = new ArrayList<>(Health.of(map, shape.servers()).problems());
    Health.retired(map).forEach(id -> found.add(map.server(id).name() + " is down"));
    for (int i = 0; i < coordinators.count(); i++) {
      if (!coordinators.works(i)) {
        found.add(coordinators.get(i).standing().toString());
      }
    }
    if (map.groups().stream().anyMatch(g -> !g.members().containsAll(g.inSyncServers()))) {
      found.add("a former member is still in sync");
    }
    for (ServerProcess server : found.isEmpty() ? servers : List.<ServerProcess>of()) {
      ServerInfo entry = server.entryIn(map);
      if (entry == null || (entry.state() != ServerInfo.State.GONE && !server.ready())) {
        found.add(server + " is not ready");
        break;
      }
    }
    return found;
  }

  void awaitRest(Duration limit) {
    await(() -> unrest().isEmpty(), limit, () -> "no rest: " + unrest() + " " + unsettledGroups());
  }

  private List<Group> unsettledGroups() {
    ClusterMap map = map();
    return map.groups().stream()
        .filter(
            g ->
                !g.leavingOwners().isEmpty()
                    || !g.members().stream().allMatch(id -> map.serves(id, g)))
        .limit(10)
        .toList();
  }

  /** Runs until the condition holds, which is asked a few times a second. */
  void await(BooleanSupplier condition, Duration limit, Supplier<String> complaint) {
    long endNanos = world.nowNanos() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (world.nowNanos() > endNanos) {
        throw new AssertionError("seed " + world.seed() + ": " + complaint.get());
      }
      world.runFor(POLL);
    }
  }
}
