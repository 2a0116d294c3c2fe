package io.evenkeel.placement.rule;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a map means for one server's part in placement.
 *
 * @param watched the servers whose counts it needs as a leader, ascending
 * @param watchers the servers that need its counts
 * @param leaders the leaders of its groups, which can change its counts
 * @param upServers how many servers the means are over
 * @param filling those of the watched servers that are filling
 * @param healthy whether moves can reach every server whose room its writes may need
 * @param laidOut whether the filling servers have their groups, so that they lack only moves
 */
public record Watch(
    List<Integer> watched,
    List<Integer> watchers,
    List<Integer> leaders,
    int upServers,
    List<Integer> filling,
    boolean healthy,
    boolean laidOut) {
  /** A server has about this many neighbours anyway in a large cluster. */
  private static final int SMALL_CLUSTER = 24;

  /** Servers that fill elsewhere lower the means noticeably once they are one in this many. */
  private static final int NOTICED_ONE_IN = 50;

  /** Whether every leader of such a cluster watches every server, and so knows the exact means. */
  public static boolean coversAll(int upServers) {
    return upServers <= SMALL_CLUSTER;
  }

  /**
   * Reads the map.
   *
   * @param own the groups that involve the server
   * @param up the servers that are up and not draining, ascending
   * @param filling how many of those are filling
   */
  public static Watch of(ClusterMap map, int self, List<Group> own, List<Integer> up, int filling) {
    List<Group> led = own.stream().filter(group -> group.leader() == self).toList();
    List<Integer> leaders = own.stream().map(Group::leader).distinct().sorted().toList();
    List<Integer> partners =
        led.stream()
            .flatMap(group -> Stream.concat(group.members().stream(), group.owners().stream()))
            .filter(id -> map.server(id).state() == ServerInfo.State.UP)
            .distinct()
            .sorted()
            .toList();
    boolean all = coversAll(up.size());
    List<Integer> watched = all ? up : partners;
    // Nothing can move to or from a member that is away, so waiting for moves would be no use. A
    // group that is being handed over keeps all its copies, and moves go on between them.
    // A leader that watches every server can be held up by any of them, and so by any group.
    List<Group> needed = all ? map.groups() : own;
    boolean healthy =
        needed.stream().allMatch(group -> map.serving(group).size() >= group.members().size())
            && (all || filling * NOTICED_ONE_IN < up.size());
    List<Integer> watchers =
        all
            ? map.servers().stream().filter(ServerInfo::live).map(ServerInfo::id).toList()
            : leaders;
    List<Integer> fillers = watched.stream().filter(id -> map.server(id).filling()).toList();
    boolean laidOut =
        needed.stream().allMatch(g -> map.allMembersServe(g) && g.leavingOwners().isEmpty())
            && fillers.stream()
                .allMatch(id -> needed.stream().anyMatch(g -> g.members().contains(id)));
    return new Watch(watched, watchers, leaders, up.size(), fillers, healthy, laidOut);
  }
}
