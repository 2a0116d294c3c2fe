package io.evenkeel.replication.member;

import io.evenkeel.map.Replica;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.store.IndexProgress;
import java.util.List;
import java.util.function.Function;

/**
 * What its members' disks and memory mean for a group. It goes on without a full member if two
 * other machines have ample room. Otherwise they would soon be full too, so it keeps its copies and
 * takes less.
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

  /**
   * Whether the group's listings must not grow, since a member's search index fills its memory.
   * With room on two other machines, that member's index may close instead, and they cover for it.
   */
  public static boolean lacksMemory(Member member) {
    Host host = member.host;
    boolean full = host.neighbours.memory(host.self).isFull();
    for (Replica peer : member.peers()) {
      full |= host.neighbours.memory(peer).isFull();
    }
    return full
        && host.parts.network().level().current() >= IndexProgress.MEMORY_LEVEL
        && !hasRoomElsewhere(member, host.neighbours::memory);
  }

  private static boolean hasRoomElsewhere(Member member) {
    return hasRoomElsewhere(member, member.host.neighbours::space);
  }

  private static boolean hasRoomElsewhere(Member member, Function<Replica, Level> room) {
    Host host = member.host;
    List<Integer> roomy =
        member.group().inSync().stream()
            .filter(each -> each.equals(host.self) || host.neighbours.inTouch(each))
            .filter(each -> room.apply(each) == Level.AMPLE)
            .map(Replica::server)
            .toList();
    return host.map.machinesOf(roomy) >= 2;
  }
}
