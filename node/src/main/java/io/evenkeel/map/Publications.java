package io.evenkeel.map;

import java.time.Duration;

/** How quickly commands become map versions. */
public final class Publications {
  private Publications() {}

  /**
   * The least time between two versions that have only commands that {@link #canWait}. Writes may
   * be waiting for moves among them, but every node handles every version, so the gap grows with
   * the cluster.
   */
  public static Duration gap(int servers) {
    return Duration.ofMillis(Math.clamp(2L * servers, 10, 500));
  }

  /**
   * The same for other commands. An eviction can spare it, since writes wait for a lease anyway.
   */
  public static Duration urgentGap(int servers) {
    return Duration.ofMillis(Math.max(20, gap(servers).toMillis() / 5));
  }

  /**
   * Whether a command waits for the {@link #gap}. These are the steps of moves, splits and
   * handovers, of which a larger cluster takes more each second.
   */
  static boolean canWait(Command command, ClusterMap map) {
    return switch (command) {
      case Command.PublishGeneration _, Command.Split _, Command.DropOwner _ -> true;
      case Command.ChangeGroup change ->
          change.group() < map.groups().size() && isHandover(change, map);
      default -> false;
    };
  }

  /**
   * Whether a group that is taking writes gains a copy, lets a former member go, or gives the lead
   * back to its first member.
   */
  private static boolean isHandover(Command.ChangeGroup change, ClusterMap map) {
    Group group = map.group(change.group());
    boolean evicts =
        group.inSync().stream()
            .anyMatch(each -> !change.inSync().contains(each) && !group.mayRetire(each.server()));
    boolean returnsLead =
        change.leader() != group.leader() && change.leader() == group.members().getFirst();
    return !change.recovery()
        && !evicts
        && map.machinesOf(map.serving(group)) >= 2
        && (returnsLead || change.inSync().size() != group.inSync().size());
  }

  /**
   * How long a router has a map version before its searches name it, so that every server has it by
   * then and none keeps a search waiting.
   */
  public static Duration namedAfter(int servers) {
    return gap(servers);
  }

  /**
   * How long after one node has a version every router that is keeping up names it. A router can
   * get it as much later as any server can.
   */
  public static Duration namedWithin(int servers) {
    return namedAfter(servers).multipliedBy(2);
  }
}
