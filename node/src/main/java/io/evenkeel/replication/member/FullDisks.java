package io.evenkeel.replication.member;

import io.evenkeel.map.Replica;
import io.evenkeel.runtime.DiskSpace.Level;
import java.util.List;

/**
 * What its members' disks mean for a group. It goes on without a full member if two other machines
 * have ample room. Otherwise they would soon be full too, so it keeps its copies and takes less.
 */
public final class FullDisks {
  private FullDisks() {}

  /** Whether that replica is full, and the member's group is better off without it. */
  public static boolean leavesOut(Member member, Replica replica) {
    return member.host.neighbours.space(replica).isFull() && hasRoomElsewhere(member);
  }

  /** The level that limits the group's writes. */
  public static Level limit(Member member) {
    Level worst = member.host.neighbours.space(member.host.self);
    for (Replica peer : member.peers()) {
      Level level = member.host.neighbours.space(peer);
      worst = level.compareTo(worst) > 0 ? level : worst;
    }
    // Its reserve takes the writes until it has been evicted.
    return worst == Level.FULL && hasRoomElsewhere(member) ? Level.LOW : worst;
  }

  private static boolean hasRoomElsewhere(Member member) {
    Host host = member.host;
    List<Integer> roomy =
        member.group().inSync().stream()
            .filter(each -> each.equals(host.self) || host.neighbours.inTouch(each))
            .filter(each -> host.neighbours.space(each) == Level.AMPLE)
            .map(Replica::server)
            .toList();
    return host.map.machinesOf(roomy) >= 2;
  }
}
