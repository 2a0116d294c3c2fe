package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.Registration;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.SimServer;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.store.RecordStore;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One simulated server across its restarts. */
final class ServerProcess {
  /** Any two clocks then differ by less than the 2% that leases allow. */
  private static final double MOST_DRIFT = 0.007;

  final Address address;
  final int machine;
  MemoryDisk disk = new MemoryDisk();
  SimNode node;
  MapFollower maps;

  private final SimCluster cluster;
  private long bootId;
  private @Nullable SimServer run;

  ServerProcess(SimCluster cluster, int number, int machine) {
    this.cluster = cluster;
    this.machine = machine;
    address = new Address("server-" + number, 1);
    start();
  }

  void start() {
    SimNode booted = cluster.world.boot(address);
    booted.driftClock(cluster.random().nextDouble(-MOST_DRIFT, MOST_DRIFT));
    node = booted;
    run = null;
    bootId = cluster.random().nextLong();
    ClusterMap kept =
        new KeptMap(new RecordStore(disk.mount(node), "simulated")).read(address.host());
    maps = MapFollower.forServer(cluster.config, address.host(), kept, node, node.network());
    maps.subscribe(Runnable::run, cluster.maps::saw);
    var coordinators = new RemoteCoordinators(cluster.config, maps, node, node.calls());
    var self =
        new Command.RegisterServer(
            address.host(), address, "machine-" + machine, "zone-" + zone(), bootId);
    var _ =
        Registration.start(
                self,
                cluster.map().laidOut(),
                maps,
                coordinators,
                node,
                node.calls(),
                this::commits,
                () -> disk.spaceToGrow(),
                () -> run != null && run.replication().isStuck(),
                () -> run == null ? 0 : run.replication().catchUpProgress())
            .thenAccept(
                replica ->
                    booted.execute(
                        () -> {
                          if (MapMerger.disowns(maps.current(), kept, address.host())) {
                            disk = new MemoryDisk();
                          }
                          run = join(replica, coordinators);
                        }));
  }

  private SimServer join(Replica self, RemoteCoordinators coordinators) {
    return cluster.whole == null
        ? SimServer.start(node, self, disk, maps, coordinators, coordinators.bypass())
        : cluster.whole.startServer(cluster.config, this, self, coordinators);
  }

  private List<LogPosition> commits() {
    return run == null ? List.of() : run.replication().commits();
  }

  void startIfDown() {
    if (!node.isAlive()) {
      start();
    }
  }

  void kill() {
    node.crash(false);
  }

  void cutPower() {
    node.crash(true);
    disk.losePower(cluster.random());
  }

  /**
   * For that long, holds this run's loop up for as much as the longest, about once in the period.
   */
  void starve(Duration longest, double periodMillis, Duration lasting) {
    SimNode starved = node;
    long endNanos = cluster.world.nowNanos() + lasting.toNanos();
    cluster.repeat(
        periodMillis,
        () -> {
          if (cluster.world.nowNanos() < endNanos && !starved.isPaused()) {
            starved.pause();
            cluster.world.after(cluster.upTo(longest), starved::resume);
          }
        });
  }

  int zone() {
    return machine % 3;
  }

  /** The running server, once it has registered. It may be paused. */
  @Nullable SimServer run() {
    return node.isAlive() ? run : null;
  }

  /** Whether its guard would let it answer a search of the group as of that map version. */
  boolean answers(Ledger ledger, int group, ClusterMap asOf) {
    return run() != null
        && ledger.isCurrentIn(maps.current())
        && run().replication().canAnswer(group, ledger.indexId, asOf)
        && maps.current().version() >= asOf.version();
  }

  boolean ready() {
    ClusterMap map = maps.current();
    long indexId = map.indexes().isEmpty() ? 0 : map.indexes().getLast().id();
    return run() != null
        && map.laidOut()
        && map.groupsOf(run.self().server()).stream()
            .filter(group -> group.members().contains(run.self().server()))
            .allMatch(group -> run.replication().canAnswer(group.id(), indexId, map.version()));
  }

  /** The map's entry for the current run, if it has one. One that is gone may name any run. */
  @Nullable ServerInfo entryIn(ClusterMap map) {
    ServerInfo entry = run != null ? map.server(run.self().server()) : null;
    return entry != null && (entry.bootId() == bootId || entry.state() == ServerInfo.State.GONE)
        ? entry
        : null;
  }

  @Override
  public String toString() {
    return address.host();
  }
}
