package io.evenkeel.rest.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Health;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.rest.Coordination;
import java.util.List;
import java.util.Locale;

/**
 * A server, and how many groups it is a member of, is in sync in, and leads.
 *
 * @param covered whether it is returning, and its neighbours answer for it in every group
 */
record ServerRow(
    ServerInfo server, int groups, int inSyncGroups, int leads, boolean retired, boolean covered) {
  /** One for each server that is not gone. It reads the groups once. */
  static List<ServerRow> all(ClusterMap map) {
    int[] groups = new int[map.servers().size()];
    int[] inSync = new int[groups.length];
    int[] leads = new int[groups.length];
    int[] covered = new int[groups.length];
    for (Group group : map.groups()) {
      leads[group.leader()]++;
      for (int member : group.members()) {
        groups[member]++;
        inSync[member] += map.serves(member, group) ? 1 : 0;
        covered[member] += map.isCovered(member, group) ? 1 : 0;
      }
    }
    List<Integer> retired = Health.retired(map);
    return Coordination.members(map).stream()
        .map(
            server ->
                new ServerRow(
                    server,
                    groups[server.id()],
                    inSync[server.id()],
                    leads[server.id()],
                    retired.contains(server.id()),
                    server.isReturning() && covered[server.id()] == groups[server.id()]))
        .toList();
  }

  static long liveCount(ClusterMap map) {
    return map.servers().stream().filter(ServerInfo::live).count();
  }

  String state() {
    return server.state().name().toLowerCase(Locale.ROOT);
  }
}
