package io.evenkeel.tree;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who heads the cluster or a subtree, and who would next. To be live, a server need only answer the
 * coordinators. One that is in sync with a peer has shown that it reaches other servers too.
 */
public final class Succession {
  /** No more are searched for in the groups, which is slow for those that are in sync nowhere. */
  private static final int CANDIDATES = 16;

  private Succession() {}

  /** The first that many live servers, of which those that are in sync with a peer go first. */
  public static List<ServerInfo> first(int count, ClusterMap map) {
    return first(count, map.servers(), map);
  }

  static List<ServerInfo> first(int count, List<ServerInfo> among, ClusterMap map) {
    List<ServerInfo> candidates =
        among.stream().filter(ServerInfo::live).limit(CANDIDATES).toList();
    return Stream.concat(
            candidates.stream().filter(server -> isInSyncWithAPeer(server.replica(), map)),
            candidates.stream())
        .distinct()
        .limit(count)
        .toList();
  }

  private static boolean isInSyncWithAPeer(Replica run, ClusterMap map) {
    for (Group group : map.groups()) {
      if (group.inSync().size() > 1 && group.inSync().contains(run)) {
        return true;
      }
    }
    return false;
  }
}
