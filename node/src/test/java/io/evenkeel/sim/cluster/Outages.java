package io.evenkeel.sim.cluster;

import io.evenkeel.coordinator.Tuning;
import io.evenkeel.map.Group;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** A cluster with an index, and measures of what a failure costs it. Times are simulated ones. */
final class Outages {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final int SAMPLE_MILLIS = 10;

  final SimCluster cluster;
  final SimWorld world;
  final Tally tally = new Tally();
  final Clients clients;
  Ledger ledger;

  /** Starts the processes. The cluster is whole only after {@link #settle}. */
  Outages(long seed, int servers, int perMachine, int groups) {
    this(seed, new SimCluster.Shape(3, servers, perMachine, groups, 3, 2));
  }

  Outages(long seed, SimCluster.Shape shape) {
    this(seed, shape, Tuning.DEFAULT);
  }

  Outages(long seed, SimCluster.Shape shape, Tuning tuning) {
    world = new SimWorld(seed);
    world.encodeMessages(false);
    cluster = new SimCluster(world, shape, tuning);
    clients = new Clients(cluster, tally);
  }

  Outages settle() {
    var operator = new Operator(cluster);
    int groups = cluster.shape.groups();
    operator.createIndex(id -> ledger = new Ledger(id, 5 * groups));
    cluster.await(() -> operator.idle() && cluster.unrest().isEmpty(), LIMIT, () -> "no start");
    return this;
  }

  void runMillis(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  List<ServerProcess> servers(Predicate<ServerProcess> which) {
    return cluster.servers.stream().filter(which).toList();
  }

  List<MemoryDisk> backUp() {
    return cluster.servers.stream().map(server -> server.disk.backup()).toList();
  }

  /** Restarts every server, each on one of the disks. */
  void restartOn(List<MemoryDisk> disks) {
    cluster.servers.forEach(ServerProcess::kill);
    for (int i = 0; i < disks.size(); i++) {
      cluster.servers.get(i).disk = disks.get(i);
    }
    cluster.servers.forEach(ServerProcess::start);
    runMillis(20_000);
  }

  /** How many times any group's leader or in-sync set has changed. */
  long changesOfSet() {
    return cluster.map().groups().stream().mapToLong(group -> group.epoch() - 1).sum();
  }

  /** Runs for that long, and returns for how much of it some group had nobody to answer. */
  long unansweredMillisOf(long millis) {
    long unanswered = 0;
    for (long passed = 0; passed < millis; passed += SAMPLE_MILLIS) {
      runMillis(SAMPLE_MILLIS);
      unanswered += everyGroupAnswers() ? 0 : SAMPLE_MILLIS;
    }
    return unanswered;
  }

  boolean everyGroupAnswers() {
    return cluster.map().groups().stream().allMatch(this::isAnswered);
  }

  private boolean isAnswered(Group group) {
    return group.members().stream()
        .map(id -> cluster.at(cluster.map().server(id)))
        .anyMatch(server -> server.answers(ledger, group.id(), server.maps.current()));
  }

  /** Writes every id, and returns how long it took until all were acknowledged. */
  long writeStallMillis() {
    long startNanos = world.nowNanos();
    long goal = tally.of(Tally.ACKNOWLEDGED) + ledger.ids.size();
    clients.overwrite(ledger, ledger.ids);
    world.runUntil(() -> tally.of(Tally.ACKNOWLEDGED) == goal, LIMIT);
    return (world.nowNanos() - startNanos) / 1_000_000;
  }
}
