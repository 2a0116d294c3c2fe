package io.evenkeel.replication;

import io.evenkeel.wire.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a group's members tell each other of when its edits and deletes take effect. */
public final class TimedEdits {
  public static final int LEVEL = 18;

  private TimedEdits() {}

  /** The edits up to a position are due at that time on the leader's clock. */
  @Since(LEVEL)
  public record Step(long position, long dueNanos) {}

  /**
   * A leader's whole timetable, so that none is missed if another is lost.
   *
   * @param timedAfter the edits up to here were logged below this feature level, or before the
   *     whole group stopped, and have no due time
   * @param nanos the leader's clock
   * @param yourNanos a time that the follower's clock had passed by then. It is null if the leader
   *     knows none, or has yet to commit in its epoch, and then nothing is promised
   * @param due the edits up to here are due already
   * @param steps those that are still ahead
   * @param promisedNanos no later edit is due before this
   * @param noticeNanos how far ahead the leader is promising
   */
  @Since(LEVEL)
  public record Announcement(
      long timedAfter,
      long nanos,
      @Nullable Long yourNanos,
      long due,
      List<Step> steps,
      long promisedNanos,
      long noticeNanos) {}

  /**
   * A follower's answer.
   *
   * @param known it will show the edits up to here when they are due
   * @param owed it shows those up to here already
   * @param searchable how far all its indexes have got, if they are ready
   * @param nanos its clock
   * @param yourNanos a time that the leader's clock had passed by then, if it knows one
   * @param noticeNanos how far ahead it would like the leader to promise, if it is being searched
   */
  @Since(LEVEL)
  public record Echo(
      long known,
      long owed,
      long searchable,
      long nanos,
      @Nullable Long yourNanos,
      @Nullable Long noticeNanos) {}

  /**
   * The position up to which a member must show the edits by now.
   *
   * @param dueInNanos how long it is at most until that is due, if it knows
   */
  @Since(LEVEL)
  public record Owed(long position, @Nullable Long dueInNanos) {}
}
