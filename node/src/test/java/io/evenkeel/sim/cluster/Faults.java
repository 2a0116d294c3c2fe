package io.evenkeel.sim.cluster;

import io.evenkeel.map.Command;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.SimServer;
import io.evenkeel.sim.SimCoordinators;
import io.evenkeel.sim.SimDisk;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimThreads;
import io.evenkeel.store.MemoryDisk;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Everything that goes wrong. Each fault undoes itself after a random time, and they overlap. */
final class Faults {
  enum Kind {
    SERVER_KILLED,
    SERVER_STOPPED,
    SERVER_PAUSED,
    SERVERS_STARVED,
    MACHINE_POWER_LOST,
    ZONE_POWER_LOST,
    ALL_POWER_LOST,
    OLD_DISK,
    EMPTY_DISK,
    DISK_FAILS,
    DISK_HANGS,
    INDEX_STALLS,
    CLOCK_JUMPS,
    ISOLATED,
    LEFT_WITH_CLIENTS,
    ONE_WAY_CUT,
    DEAF_OR_MUTE,
    PARTITION,
    MAJORITY_CUT_OFF,
    WRITES_HELD,
    BAD_WEATHER,
    COORDINATOR_KILLED,
    COORDINATOR_PAUSED,
    COORDINATOR_OLD_DISK,
    COORDINATOR_EMPTY_DISK,
    COORDINATOR_DISK_FULL,
    ALL_COORDINATORS_DOWN,
    ROUTER_KILLED,
    ROUTER_PAUSED,
    SERVER_ADDED,
    SERVER_DRAINED,
    SERVER_DECLARED_LOST,
    INDEX_RECREATED
  }

  private static final int MOST_SERVERS = 10;

  private final SimCluster cluster;
  private final SimCoordinators coordinators;
  private final Operator operator;
  private final Runnable recreateIndex;
  private final Consumer<String> trace;
  private final Losses losses;
  private final Map<ServerProcess, MemoryDisk> serverBackups = new HashMap<>();
  private final Map<Integer, byte[]> coordinatorBackups = new HashMap<>();
  private final Spells spells;
  private final NetworkFaults network;

  Faults(
      SimCluster cluster,
      Operator operator,
      Runnable recreateIndex,
      Duration longest,
      Consumer<String> trace) {
    this.cluster = cluster;
    this.operator = operator;
    this.recreateIndex = recreateIndex;
    this.trace = trace;
    spells = new Spells(cluster, longest, trace);
    network = new NetworkFaults(cluster, spells);
    coordinators = cluster.coordinators;
    losses = new Losses(cluster);
  }

  boolean allUndone() {
    return spells.allOver() && operator.idle();
  }

  void inject(Kind kind) {
    inject(kind, cluster.any(cluster.servers));
  }

  /** If the fault is one of a server, it is of that one. */
  void inject(Kind kind, ServerProcess server) {
    int coordinator = cluster.random().nextInt(coordinators.count());
    RouterProcess router = cluster.any(cluster.routers);
    takeBackups();
    switch (kind) {
      case SERVER_KILLED -> spells.during(kind, server, server::kill, server::startIfDown);
      case SERVER_STOPPED -> spells.during(kind, server, () -> stop(server), server::start);
      case SERVER_PAUSED -> pause(kind, server.node);
      case SERVERS_STARVED -> starve(kind);
      case MACHINE_POWER_LOST -> cutPower(kind, other -> other.machine == server.machine);
      case ZONE_POWER_LOST -> cutPower(kind, other -> other.zone() == server.zone());
      case ALL_POWER_LOST -> {
        cutPower(kind, _ -> true);
        stopCoordinators(kind);
      }
      case OLD_DISK -> swapDisk(kind, server, serverBackups.getOrDefault(server, new MemoryDisk()));
      case EMPTY_DISK -> swapDisk(kind, server, new MemoryDisk());
      case DISK_FAILS -> failDisk(kind, server, server.disk);
      case DISK_HANGS -> hangDisk(kind, server, server.disk);
      case INDEX_STALLS -> stallIndex(kind, server.run());
      case CLOCK_JUMPS -> jumpClocks(server.node, coordinators.node(coordinator));
      case ISOLATED -> network.isolate(kind, cluster.any(cluster.addresses()));
      case LEFT_WITH_CLIENTS -> network.partition(kind, List.of(server.address, router.address));
      case ONE_WAY_CUT -> network.cut(kind, List.of(server.address), network.someAddresses(0.25));
      case DEAF_OR_MUTE -> network.cutOneSide(kind, List.of(cluster.any(cluster.addresses())));
      case PARTITION -> network.partition(kind, network.someAddresses(0.4));
      case MAJORITY_CUT_OFF -> network.partition(kind, network.majorityOfAGroup());
      case WRITES_HELD -> network.holdWrites(kind, router);
      case BAD_WEATHER -> network.badWeather(kind);
      case COORDINATOR_KILLED -> stopCoordinator(kind, coordinator, () -> {});
      case COORDINATOR_PAUSED -> pause(kind, coordinators.node(coordinator));
      case COORDINATOR_OLD_DISK -> swapDisk(kind, coordinator, coordinatorBackups.get(coordinator));
      case COORDINATOR_EMPTY_DISK -> swapDisk(kind, coordinator, null);
      case COORDINATOR_DISK_FULL -> fillDisk(kind, coordinator);
      case ALL_COORDINATORS_DOWN -> stopCoordinators(kind);
      case ROUTER_KILLED -> spells.during(kind, router, router::kill, router::startIfDown);
      case ROUTER_PAUSED -> pause(kind, router.node);
      case SERVER_ADDED -> addServer();
      case SERVER_DRAINED -> drain(server);
      case SERVER_DECLARED_LOST -> declareLost(kind, server);
      case INDEX_RECREATED -> recreateIndex.run();
    }
  }

  private void takeBackups() {
    ServerProcess server = cluster.any(cluster.servers);
    serverBackups.put(server, server.disk.backup());
    int coordinator = cluster.random().nextInt(coordinators.count());
    coordinatorBackups.put(coordinator, coordinators.disk(coordinator).read());
  }

  private static void stop(ServerProcess server) {
    SimServer run = server.run();
    if (run != null) {
      var _ = run.replication().stop().thenRun(() -> run.node().crash(false));
    }
  }

  private void pause(Kind kind, SimNode node) {
    spells.during(kind, node.self(), node::pause, node::resume);
  }

  /** It makes servers patient, and so changes the leases that they ask for. */
  private void starve(Kind kind) {
    Duration length = cluster.upTo(Spells.LONGEST);
    Runnable start =
        () -> cluster.servers.forEach(each -> each.starve(Duration.ofSeconds(3), 1_000, length));
    spells.during(kind, "all", length, start, () -> {});
  }

  private void cutPower(Kind kind, Predicate<ServerProcess> hit) {
    for (ServerProcess server : cluster.servers.stream().filter(hit).toList()) {
      spells.during(kind, server, server::cutPower, server::startIfDown);
    }
  }

  private void swapDisk(Kind kind, ServerProcess server, MemoryDisk disk) {
    if (losses.ofServer(server, false)) {
      spells.during(kind, server, server::cutPower, server::startIfDown);
      server.disk = disk.backup();
    }
  }

  private void failDisk(Kind kind, ServerProcess server, MemoryDisk disk) {
    spells.during(
        kind,
        server,
        () -> disk.failWrites(true),
        () -> {
          disk.failWrites(false);
          server.start();
        });
  }

  private void hangDisk(Kind kind, ServerProcess server, MemoryDisk disk) {
    spells.during(kind, server, () -> disk.stallSyncs(true), () -> disk.stallSyncs(false));
  }

  private void stallIndex(Kind kind, SimServer run) {
    if (run != null && cluster.whole != null) {
      SimThreads threads = run.node().threads();
      spells.during(kind, run.node().self(), () -> threads.stall(true), () -> threads.stall(false));
    } else if (run != null) {
      boolean admitted = cluster.random().nextBoolean();
      spells.during(
          kind, run.node().self(), () -> run.index().stall(admitted), run.index()::resume);
    }
  }

  /** Leases leave a server's monotonic clock little room. Nothing rests on a coordinator's. */
  private void jumpClocks(SimNode server, SimNode coordinator) {
    server.jumpClock(cluster.upTo(Duration.ofMillis(5)));
    coordinator.jumpClock(cluster.upTo(Duration.ofHours(1)));
    trace.accept(Kind.CLOCK_JUMPS + " " + server.self() + " " + coordinator.self());
  }

  private void stopCoordinators(Kind kind) {
    IntStream.range(0, coordinators.count()).forEach(i -> stopCoordinator(kind, i, () -> {}));
  }

  private void stopCoordinator(Kind kind, int index, Runnable whileDown) {
    spells.during(
        kind,
        coordinators.address(index),
        () -> {
          if (cluster.random().nextBoolean()) {
            coordinators.kill(index);
          } else {
            coordinators.cutPower(index);
          }
          whileDown.run();
        },
        () -> {
          if (!coordinators.node(index).isAlive()) {
            coordinators.start(index);
          }
        });
  }

  private void swapDisk(Kind kind, int coordinator, byte[] backup) {
    if (losses.ofCoordinator(coordinator)) {
      byte[] contents = backup == null ? new byte[0] : backup;
      stopCoordinator(kind, coordinator, () -> coordinators.disk(coordinator).restore(contents));
    }
  }

  private void fillDisk(Kind kind, int coordinator) {
    SimDisk disk = coordinators.disk(coordinator);
    spells.during(
        kind, coordinators.address(coordinator), () -> disk.fill(true), () -> disk.fill(false));
  }

  private void addServer() {
    if (cluster.servers.size() < MOST_SERVERS) {
      trace.accept(Kind.SERVER_ADDED + " " + cluster.addServer());
    }
  }

  private void drain(ServerProcess server) {
    ServerInfo entry = server.entryIn(cluster.map());
    if (entry != null) {
      trace.accept(Kind.SERVER_DRAINED + " " + server);
      operator.drain(server, entry.id());
    }
  }

  /** The machine comes back afterwards as a new server, with its old disk or an empty one. */
  private void declareLost(Kind kind, ServerProcess server) {
    if (losses.ofServer(server, true)) {
      int id = server.entryIn(cluster.map()).id();
      trace.accept(kind + " " + server);
      if (cluster.random().nextBoolean()) {
        server.cutPower();
        server.disk = new MemoryDisk();
      }
      operator.order(
          new Command.DeclareLost(id), _ -> spells.during(kind, server, () -> {}, server::start));
    }
  }
}
