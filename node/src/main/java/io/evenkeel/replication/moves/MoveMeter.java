package io.evenkeel.replication.moves;

import io.evenkeel.map.Group;
import io.evenkeel.replication.Mover;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.store.GroupState;

/**
 * Counts a group among the jobs that share this server's {@link Headroom} while it moves listings,
 * or is about to. Every member pays for a move, so each has a meter, and heartbeats tell the leader
 * what the group may spend.
 */
public final class MoveMeter {
  /** Taking the owners off this many tombstones costs about as much as a move. */
  private static final int DISOWNED_PER_MOVE = 10;

  // Batches come about this often, at the quickest pace and at the slowest.
  private static final long LEAST_GAP = 250 * Timing.MILLI;
  private static final long MOST_GAP = 2_500 * Timing.MILLI;

  /** A smaller part of a core costs less than watching the machine's idle time would. */
  private static final float NEGLIGIBLE = 1 / 500f;

  private final Member member;
  private long moved = Long.MAX_VALUE;
  private long movedNanos;

  public MoveMeter(Member member) {
    this.member = member;
    movedNanos = member.host.now();
  }

  public void tick() {
    member.host.loop.requireInLoop();
    Host host = member.host;
    Group group = member.group();
    Headroom headroom = host.parts.headroom();
    float used = takeUse(host.now());
    if (group.owners().size() > group.members().size() && host.map.allMembersServe(group)) {
      headroom.share(Headroom.Work.MOVING, member.id, Headroom.Need.ELECTIVE, host.now());
    } else if (used > NEGLIGIBLE) {
      headroom.uses(Headroom.Work.MOVING, member.id, used, host.now());
    }
  }

  /** The part of a core that the moves since the last call took. */
  private float takeUse(long nowNanos) {
    GroupState state = member.log().state();
    long before = moved;
    moved = state.moved() + state.ownerless() / DISOWNED_PER_MOVE;
    if (moved <= before) {
      return 0;
    }
    float seconds = (float) Math.clamp(nowNanos - movedNanos, LEAST_GAP, MOST_GAP) / Timing.SECOND;
    movedNanos = nowNanos;
    return (moved - before) / seconds / Mover.MOVES_PER_CORE;
  }
}
