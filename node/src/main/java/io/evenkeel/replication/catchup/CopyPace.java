package io.evenkeel.replication.catchup;

import io.evenkeel.map.Group;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Headroom.Need;
import io.evenkeel.store.Disk;
import java.util.List;

/** Keeps one end of a copy to its share of that server's {@link Headroom}. */
final class CopyPace {

  private final Member member;
  private final Headroom.Work work;
  private long restingUntilNanos;

  CopyPace(Member member, Headroom.Work work) {
    this.member = member;
    this.work = work;
    restingUntilNanos = member.host.now();
  }

  static long bytes(List<Disk.Row> rows) {
    return rows.stream().mapToLong(row -> row.key().length + row.value().length).sum();
  }

  Need need() {
    Group group = member.group();
    return Need.ofCopy(group.inSync().size(), group.members().size());
  }

  /**
   * A whole core is taken to copy at the server's top rate, which is about right for a receiver.
   */
  void spend(List<Disk.Row> piece) {
    member.host.loop.requireInLoop();
    spend(bytes(piece));
  }

  void spend(long bytes) {
    member.host.loop.requireInLoop();
    long cost = bytes * Timing.SECOND / member.host.parts.limits().copyBytesPerSecond();
    long now = member.host.now();
    restingUntilNanos =
        now + Math.max(0, restingUntilNanos - now) + Headroom.restNanos(cost, share());
  }

  /** The rests run a tick ahead, so that ticks do not limit the pace. */
  boolean hasRested() {
    return restingUntilNanos - member.host.now() <= Timing.TICK.toNanos();
  }

  private float share() {
    return member.host.parts.headroom().share(work, member.id, need(), member.host.now());
  }
}
