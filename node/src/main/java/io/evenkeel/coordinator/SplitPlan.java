package io.evenkeel.coordinator;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo.State;
import io.evenkeel.runtime.DiskSpace.Level;
import java.util.Arrays;
import java.util.function.IntFunction;

/** Decides when a growing cluster doubles its groups. All split, so they stay equal in size. */
final class SplitPlan {
  /** Each group costs its members some memory and time, so they hand some over before going on. */
  private static final int MOST_GROUPS_BEFORE_A_ROUND = 96;

  private SplitPlan() {}

  /** A split takes room before it frees any, so servers that are low on it are relieved first. */
  static boolean shouldDouble(ClusterMap map, ClusterConfig cluster, IntFunction<Level> disk) {
    return !map.isSplitting()
        && isShortOfGroups(map, cluster)
        && allHaveRoom(map, disk)
        && mostGroupsOfAServer(map) <= MOST_GROUPS_BEFORE_A_ROUND;
  }

  /**
   * Whether there are under two thirds of the usual number for each server. A cluster that was
   * founded with fewer than the usual number keeps to its own.
   */
  private static boolean isShortOfGroups(ClusterMap map, ClusterConfig cluster) {
    long up = map.servers().stream().filter(server -> server.state() == State.UP).count();
    long founders = cluster.initialServers();
    long theirGroups = Math.min(map.ranges().founded(), ClusterConfig.GROUPS_PER_SERVER * founders);
    return 3 * founders * map.groups().size() < 2 * up * theirGroups;
  }

  /** Groups split in order, so one that takes no writes holds up all that come after it. */
  static int possibleSplits(ClusterMap map, IntFunction<Level> disk) {
    if (!map.isSplitting() || !allHaveRoom(map, disk)) {
      return 0;
    }
    return map.groups().stream()
        .filter(group -> map.machinesOf(map.serving(group)) < 2)
        .mapToInt(group -> map.splitsBefore(group.id()))
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  private static boolean allHaveRoom(ClusterMap map, IntFunction<Level> disk) {
    return map.servers().stream()
        .allMatch(server -> !server.live() || disk.apply(server.id()) == Level.AMPLE);
  }

  private static int mostGroupsOfAServer(ClusterMap map) {
    int[] counts = new int[map.servers().size()];
    map.groups().forEach(group -> group.members().forEach(member -> counts[member]++));
    return Arrays.stream(counts).max().orElse(0);
  }
}
