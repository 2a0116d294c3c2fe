package io.evenkeel.replication.member;

import io.evenkeel.replication.ShareGuard;
import io.evenkeel.store.GroupLog;
import java.util.concurrent.CompletableFuture;

/**
 * What a member may tell readers, published for other threads. Immutable.
 *
 * @param leaseEndsNanos until when its leases let it answer
 * @param reign the epoch since which it has led, or 0
 * @param doubtful writes up to this position may have been committed and shown without its
 *     knowledge: all of them for a follower, and for a leader those that it inherited. In a set of
 *     two there are none
 */
public record Standing(
    GroupLog log,
    Releases releases,
    Witnesses witnesses,
    Clearance clearance,
    Trailing trailing,
    Timetable timetable,
    TimedSearches searches,
    DueWaits dueWaits,
    long epoch,
    long leaseEndsNanos,
    long reign,
    long doubtful) {
  public int group() {
    return log.group();
  }

  public int depth() {
    return log.state().depth();
  }

  public boolean leased(long nowNanos) {
    return leaseEndsNanos - nowNanos > 0;
  }

  /** Whether a write to the id may have been committed past that commit, and shown elsewhere. */
  public boolean doubts(String id, long committed) {
    return committed < doubtful && log.writtenBetween(id, committed, doubtful);
  }

  /**
   * Completes with whether the edits up to a committed position came to be shown by every search in
   * time. Call it on the loop.
   */
  public CompletableFuture<Boolean> awaitShown(long position) {
    return ShareGuard.both(
        clearance.await(Math.min(position, timetable.timedAfter())),
        dueWaits.await(position, DueWaits.Reader.READ));
  }

  /** Whether what was read under an earlier standing can be shown, now that the read is over. */
  @SuppressWarnings("ReferenceEquality") // A copy replaces the log with a new object.
  public boolean confirms(Standing earlier, long nowNanos) {
    return leased(nowNanos) && log == earlier.log && (earlier.reign == 0 || reign == earlier.reign);
  }
}
