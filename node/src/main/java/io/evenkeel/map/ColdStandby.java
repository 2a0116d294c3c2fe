package io.evenkeel.map;

import java.util.List;

/**
 * Lets one of a share's two standby copies stay on disk. The member that follows the owner in its
 * group is <em>warm</em>, and covers the share. Any other is <em>cold</em>: it is asked only when
 * neither of those can answer, and then first reads its bases.
 */
public final class ColdStandby {
  /**
   * Takes three tenths off the memory of a server's index. It is off because a hedge then has one
   * member to go to instead of two, and a leader finds listings to move more slowly. Turn it on, on
   * all servers and routers, if memory is shorter than cores. See journal/paging-out-standby.md.
   */
  public static final boolean IS_ON = Boolean.getBoolean("evenkeel.coldStandby");

  private ColdStandby() {}

  /** A share whose owner is leaving its group has no cold member. */
  public static boolean isCold(int server, Group group, int owner) {
    return IS_ON
        && server != owner
        && group.members().contains(owner)
        && server != warmMember(group, owner);
  }

  /** The owner must be a member. */
  public static int warmMember(Group group, int owner) {
    List<Integer> members = group.members();
    return members.get((members.indexOf(owner) + 1) % members.size());
  }
}
