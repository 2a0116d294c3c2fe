package io.evenkeel.sim;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.coordinator.Coordinator;
import io.evenkeel.coordinator.Tuning;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Address;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The real coordinators of a simulated cluster, each with a disk that outlives its process. */
public final class SimCoordinators {
  private final SimWorld world;
  private final ClusterConfig cluster;
  private final Tuning tuning;
  private final SimDisk[] disks;
  private final SimNode[] nodes;
  private final Coordinator[] running;

  /** Creates the cluster and starts them all. */
  public SimCoordinators(SimWorld world, ClusterConfig cluster, Tuning tuning) {
    this.world = world;
    this.cluster = cluster;
    this.tuning = tuning;
    disks = new SimDisk[count()];
    nodes = new SimNode[count()];
    running = new Coordinator[count()];
    for (int i = 0; i < count(); i++) {
      disks[i] = new SimDisk();
      Coordinator.create(cluster, i, disks[i]);
      start(i);
    }
  }

  /** The settings of a cluster whose coordinators are at made-up addresses. */
  public static ClusterConfig cluster(int coordinators, int servers, int groups, int groupSize) {
    List<Address> addresses =
        IntStream.range(0, coordinators).mapToObj(i -> new Address("coordinator-" + i, 1)).toList();
    return new ClusterConfig(
        "simulated", addresses, servers, groups, groupSize, ClusterConfig.Placement.TWO_CHOICE);
  }

  public int count() {
    return cluster.coordinators().size();
  }

  public void start(int i) {
    nodes[i] = world.boot(address(i));
    running[i] =
        Coordinator.start(
            cluster, tuning, disks[i], nodes[i], nodes[i].network(), nodes[i].calls());
  }

  public void kill(int i) {
    nodes[i].crash(false);
  }

  public void cutPower(int i) {
    nodes[i].crash(true);
    disks[i].losePower(world.random());
  }

  public Address address(int i) {
    return cluster.coordinators().get(i);
  }

  public SimDisk disk(int i) {
    return disks[i];
  }

  public SimNode node(int i) {
    return nodes[i];
  }

  public Coordinator get(int i) {
    return running[i];
  }

  /** Whether it runs, votes and is in touch with a leader. */
  public boolean works(int i) {
    return nodes[i].isAlive() && running[i].standing().working();
  }

  public boolean allWork() {
    return IntStream.range(0, count()).allMatch(this::works);
  }

  /** A running coordinator that takes itself for the leader, or -1. */
  public int leader() {
    return IntStream.range(0, count())
        .filter(i -> nodes[i].isAlive() && running[i].leads())
        .findFirst()
        .orElse(-1);
  }

  /** The newest map that any of them has handed out in its latest run. */
  public ClusterMap map() {
    return IntStream.range(0, count())
        .mapToObj(i -> running[i].map())
        .max(Comparator.comparingLong(ClusterMap::version))
        .orElseThrow();
  }
}
