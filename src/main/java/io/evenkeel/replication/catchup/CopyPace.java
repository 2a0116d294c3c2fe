package io.evenkeel.replication.catchup;

import io.evenkeel.map.Group;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Headroom.Need;
import io.evenkeel.store.Disk;
import java.util.List;

/** Keeps one end of a copy to its share of that server's {@link Headroom}. */
final class CopyPace {
  /** About what reading and sending cost one end, and what storing and flushing cost the other. */
  private static final long NANOS_PER_BYTE = 10;

  private final Member member;
  private final Headroom.Work work;
  private long costNanos;
  private long spentAtNanos;

  CopyPace(Member member, Headroom.Work work) {
    this.member = member;
    this.work = work;
    spentAtNanos = member.host.now();
  }

  static long bytes(List<Disk.Row> rows) {
    return rows.stream().mapToLong(row -> row.key().length + row.value().length).sum();
  }

  Need need() {
    Group group = member.group();
    return Need.ofCopy(group.inSync().size(), group.members().size());
  }

  void spend(List<Disk.Row> piece) {
    costNanos = NANOS_PER_BYTE * bytes(piece);
    spentAtNanos = member.host.now();
  }

  /** Whether the last piece has been paid for. Asking keeps the copy's share. */
  boolean hasRested() {
    long now = member.host.now();
    float share = member.host.parts.headroom().share(work, member.id, need(), now);
    return now - spentAtNanos >= Headroom.restNanos(costNanos, share);
  }
}
