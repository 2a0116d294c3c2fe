package io.evenkeel.placement.rule;

import io.evenkeel.map.BalanceRoles;
import io.evenkeel.map.BalanceRoles.Role;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a map means for one server's part in placement.
 *
 * @param watched the servers whose counts it needs as a leader, ascending
 * @param roles of those, and of the other counted servers of its groups, any of which it may come
 *     to lead
 * @param watchers the servers that need its counts
 * @param leaders the leaders of its groups, which can change its counts
 * @param sharing how many servers the means are over
 * @param filling the servers that are filling, watched or not
 * @param healthy whether moves can reach every server whose room its writes may need
 * @param laidOut whether the filling servers have their groups, so that they lack only moves
 */
public record Watch(
    List<Integer> watched,
    Map<Integer, Role> roles,
    List<Integer> watchers,
    List<Integer> leaders,
    int sharing,
    List<Integer> filling,
    boolean healthy,
    boolean laidOut) {
  /** A server has about this many neighbours anyway in a large cluster. */
  private static final int SMALL_CLUSTER = 24;

  /** Whether every leader of such a cluster watches every server, and so knows the exact means. */
  public static boolean coversAll(int sharing) {
    return sharing <= SMALL_CLUSTER;
  }

  /**
   * Reads the map.
   *
   * @param own the groups that involve the server
   */
  public static Watch of(ClusterMap map, BalanceRoles roles, int self, List<Group> own) {
    List<Group> led = own.stream().filter(group -> group.leader() == self).toList();
    List<Integer> leaders = own.stream().map(Group::leader).distinct().sorted().toList();

    boolean all = coversAll(roles.sharing().size());
    List<Integer> watched = all ? roles.counted() : countedIn(led, roles);
    // Nothing can move to or from a member that is away, so waiting for moves would be no use. A
    // group that is being handed over keeps all its copies, and moves go on between them.
    // A leader that watches every server can be held up by any of them, and so by any group.
    List<Group> needed = all ? map.groups() : own;
    boolean healthy =
        needed.stream().allMatch(group -> map.serving(group).size() >= group.members().size());
    List<Integer> watchers =
        all
            ? map.servers().stream().filter(ServerInfo::live).map(ServerInfo::id).toList()
            : leaders;
    return new Watch(
        watched,
        (all ? watched : countedIn(own, roles))
            .stream().collect(Collectors.toMap(id -> id, roles::of)),
        watchers,
        leaders,
        roles.sharing().size(),
        roles.filling(),
        healthy,
        needed.stream().allMatch(g -> map.allMembersServe(g) && g.leavingOwners().isEmpty()));
  }

  private static List<Integer> countedIn(List<Group> groups, BalanceRoles roles) {
    return groups.stream()
        .flatMap(group -> Stream.concat(group.members().stream(), group.owners().stream()))
        .filter(roles::isCounted)
        .distinct()
        .sorted()
        .toList();
  }

  /** The roles of servers of which none is leaving. */
  public static Map<Integer, Role> allSharing(List<Integer> servers) {
    return servers.stream().collect(Collectors.toMap(id -> id, _ -> Role.SHARING));
  }

  /** Whether the server is in the means. */
  public boolean isSharing(int server) {
    return roles.get(server) == Role.SHARING;
  }
}
