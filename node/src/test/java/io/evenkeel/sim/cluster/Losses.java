package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the faults within what the promises cover: a write is on two disks, so a disk may be lost
 * only if no other loss in its groups, or among the coordinators, is still to be made good.
 */
final class Losses {
  private final SimCluster cluster;

  /** By server id, the process that is to catch up with a new disk; or null if it is given up. */
  private final Map<Integer, ServerProcess> servers = new TreeMap<>();

  private int coordinator = -1;

  Losses(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** Records the loss of a running server's disk if it is allowed, and says whether it is. */
  boolean ofServer(ServerProcess server, boolean forGood) {
    ClusterMap map = cluster.map();
    ServerInfo entry = server.entryIn(map);
    servers.entrySet().removeIf(loss -> isMadeGood(map, loss.getKey(), loss.getValue()));
    if (entry == null || servers.containsKey(entry.id())) {
      return false;
    }
    for (Group group : map.groupsOf(entry.id())) {
      if (servers.keySet().stream().anyMatch(group::involves)) {
        return false;
      }
    }
    servers.put(entry.id(), forGood ? null : server);
    return true;
  }

  private static boolean isMadeGood(ClusterMap map, int id, ServerProcess process) {
    if (map.server(id).state() == ServerInfo.State.GONE) {
      return map.groupsOf(id).isEmpty();
    }
    return process != null
        && process.run() != null
        && process.entryIn(map) != null
        && map.groupsOf(id).stream()
            .allMatch(g -> g.inSync().contains(process.run().self()) && g.inSync().size() > 1);
  }

  /** The same for a coordinator, which must then be stopped at once. */
  boolean ofCoordinator(int index) {
    if (cluster.coordinators.count() < 3
        || (coordinator >= 0 && !cluster.coordinators.works(coordinator))) {
      return false;
    }
    coordinator = index;
    return true;
  }
}
