package io.evenkeel.replication.moves;

import io.evenkeel.map.Group;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.Headroom;

/**
 * Counts a group among the jobs that share this server's {@link Headroom} while it moves listings,
 * or is about to. Every member pays for a move, so each has a meter, and heartbeats tell the leader
 * what the group may spend.
 */
public final class MoveMeter {
  private final Member member;
  private long moved = Long.MAX_VALUE;

  public MoveMeter(Member member) {
    this.member = member;
  }

  public void tick() {
    Host host = member.host;
    Group group = member.group();
    long before = moved;
    moved = member.log().state().moved() + member.log().state().ownerless();
    boolean handingOver =
        group.owners().size() > group.members().size() && host.map.allMembersServe(group);
    if (moved > before || handingOver) {
      host.parts
          .headroom()
          .share(Headroom.Work.MOVING, member.id, Headroom.Need.ELECTIVE, host.now());
    }
  }
}
