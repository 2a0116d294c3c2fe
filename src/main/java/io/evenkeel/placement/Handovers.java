package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;

/**
 * What adding or draining servers does to the totals for the time being. Groups change hands a few
 * at a time, so a server whose turn has not come looks fuller than one whose turn has.
 *
 * @param underWay whether groups are changing hands to fill or drain a server
 * @param fullShare the part of the servers that is not filling, to which the means have fallen
 */
record Handovers(boolean underWay, float fullShare) {
  static final Handovers NONE = new Handovers(false, 1);

  static Handovers in(ClusterMap map) {
    int up = 0;
    int filling = 0;
    boolean draining = false;
    for (ServerInfo server : map.servers()) {
      up += server.state() == ServerInfo.State.UP ? 1 : 0;
      filling += server.fillsNow() ? 1 : 0;
      draining |= server.state() == ServerInfo.State.DRAINING;
    }
    return (filling > 0 || draining) && anyGroupChanging(map)
        ? new Handovers(true, (float) (up - filling) / Math.max(1, up))
        : NONE;
  }

  /**
   * The factor on all of a server's ratios that its coming handovers will take off.
   *
   * @param fullness its listings over the mean number
   */
  float swelling(float fullness) {
    return Math.clamp(fullness, 1, 1 / fullShare);
  }

  /** Whether any group is being copied or handed over. */
  static boolean anyGroupChanging(ClusterMap map) {
    return map.groups().stream().anyMatch(group -> isChanging(map, group));
  }

  private static boolean isChanging(ClusterMap map, Group group) {
    return !group.leavingOwners().isEmpty() || !map.catchingUp(group).isEmpty();
  }
}
