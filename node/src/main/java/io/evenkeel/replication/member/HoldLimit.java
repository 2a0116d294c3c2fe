package io.evenkeel.replication.member;

import io.evenkeel.replication.Timing;

/**
 * Says when a member has held one read for too long. The time in which one of a pair outwaits the
 * other's lease does not count, since nobody else could answer. Confined to the loop.
 */
final class HoldLimit {
  private static final long LONGEST_LEASE =
      Timing.promise(Timing.PAIR_LEASE + Timing.MOST_PATIENCE);

  private final Member member;
  private final long position;
  private final long cameNanos;
  private long countsFromNanos;

  /** For a read that has just come, and waits for the edit at that position. */
  HoldLimit(Member member, long position) {
    this.member = member;
    this.position = position;
    cameNanos = member.host.now();
    countsFromNanos = cameNanos;
  }

  /** Ask at least on every tick. */
  boolean isOver(long nowNanos) {
    if (nowNanos - cameNanos < LONGEST_LEASE && outwaitsPeer()) {
      countsFromNanos = nowNanos;
    }
    return nowNanos - countsFromNanos > Timing.LONGEST_HOLD;
  }

  /** A peer that has not heard of the commit leaves the edit out for as long as it may answer. */
  private boolean outwaitsPeer() {
    return member.answersFrom(member.log())
        && (member.isPaired()
            ? position > member.witnesses().shared()
            : member.fence.followsAPair() && member.fence.holds());
  }
}
