package io.evenkeel.replication.member;

import io.evenkeel.replication.Timing;
import io.evenkeel.store.IndexProgress;
import java.util.ArrayDeque;

/**
 * Decides when this member lets writes be acknowledged, and knows which of those its index may
 * still lack. A write is acknowledged only after every member has released it, so counting the 2
 * seconds from the release errs on the safe side. An edit or a delete gets no such time: it is
 * released only once it is searchable, or has a step in the {@link Timetable}, which then keeps
 * searches from counting the older version.
 *
 * <p>An edit waits no longer for one starved index than for a failed server, if the others keep up.
 * Its member then releases what they have, and refuses the group's searches until it has caught up.
 * After {@link Timing#INDEX_PATIENCE} that goes for any write, and one other member is enough.
 */
public final class Releases {
  /**
   * What the index must show for a search to be right. Immutable.
   *
   * @param due the position that must be searchable already
   * @param released the position that must be searchable from {@code dueNanos} on
   */
  public record Debt(long due, long released, long dueNanos) {
    public boolean isMet(long searchable, long nowNanos) {
      return searchable >= due && (searchable >= released || nowNanos - dueNanos < 0);
    }
  }

  private record Release(long position, long dueNanos) {}

  private final Host host;
  private final int group;
  private final Timetable timetable;
  private final ArrayDeque<Release> unsearchable = new ArrayDeque<>();

  /** The positions of the applied entries that outdate a listing, and are not yet released. */
  private final ArrayDeque<Long> outdating = new ArrayDeque<>();

  private long due;
  private long released;

  /** What the other members have released, and so can answer for. */
  private volatile long covered;

  /** What some other member can answer for. */
  private long elsewhere;

  /** The last position that was released only because it was covered. */
  private long excused;

  /** Whether the index still lacks that. */
  private boolean behind;

  /** Whether it has held a write up for so long that one other member is enough to cover. */
  private boolean leavesItToOne;

  /** The last edit that was released for its step, while the index lacks it. Otherwise 0. */
  private long passed;

  /** The last position that was applied by {@link #heldSinceNanos}. */
  private long held;

  private long heldSinceNanos;

  private volatile Debt debt;

  /** Starts with what is already applied, which may have been acknowledged long ago. */
  Releases(Host host, int group, long applied, Timetable timetable) {
    this.host = host;
    this.timetable = timetable;
    this.group = group;
    // A new group is not ready until its first entry shows, so no ready group has an empty log.
    due = Math.max(applied, 1);
    released = applied;

    debt = new Debt(due, released, host.now());
  }

  /** Goes on where the group that this one is a half of left off. */
  void inherit(Releases whole) {
    host.loop.requireInLoop();
    unsearchable.addAll(whole.unsearchable);
    outdating.addAll(whole.outdating);
    due = whole.due;
    released = whole.released;
    excused = whole.excused;
    debt = whole.debt;
  }

  /** Any thread may ask. */
  public Debt debt() {
    return debt;
  }

  public long released() {
    return released;
  }

  /** Whether the index holds up a write, or would if it had not been excused. */
  public boolean awaitsIndex(long applied) {
    return released < applied || behind || passed > 0;
  }

  /** Notes that entries up to the position may have been acknowledged without this member. */
  public void owe(long position) {
    host.loop.requireInLoop();
    due = Math.max(due, position);
    publish();
  }

  /**
   * Notes that two other members or more, and all that there are, have released one position, and
   * that one of them can search another.
   */
  public void covered(long position, long searchableByOne) {
    host.loop.requireInLoop();
    covered = position;
    elsewhere = Math.max(position, searchableByOne);
  }

  /** Any thread may ask. */
  long covered() {
    return covered;
  }

  /** Notes an entry with an edit or a delete that the index has just been given. */
  void outdated(long position) {
    host.loop.requireInLoop();
    outdating.add(position);
  }

  /** Releases what the index can take. One that is being rebuilt holds nothing up: others cover. */
  public void update(long applied) {
    host.loop.requireInLoop();
    long now = host.now();
    long searchable = host.index.readyPosition(group);
    boolean free = searchable == IndexProgress.NOT_READY || host.index.keepsUp();
    long target = free ? applied : Math.min(applied, searchable);
    excuseIfStarved(applied, searchable, now);
    while (!outdating.isEmpty() && outdating.getFirst() <= target) {
      if (searchable == IndexProgress.NOT_READY || searchable >= outdating.getFirst()) {
        due = Math.max(due, outdating.removeFirst());
      } else if (hasStep(outdating.getFirst())) {
        passed = outdating.removeFirst();
      } else {
        target = outdating.getFirst() - 1;
      }
    }
    passed = searchable == IndexProgress.NOT_READY || searchable >= passed ? 0 : passed;
    if (target > released) {
      released = target;
      unsearchable.add(new Release(target, now + Timing.VISIBILITY));
    }

    while (!unsearchable.isEmpty() && isSettled(unsearchable.getFirst(), searchable, now)) {
      due = Math.max(due, unsearchable.removeFirst().position);
    }
    publish();
  }

  /** The step at the start of an epoch waits for no index, so the others may lack the edit too. */
  private boolean hasStep(long position) {
    return position > timetable.timedAfter() && position <= Math.min(timetable.lastStep(), covered);
  }

  /**
   * A load of new listings keeps to the index's pace, or it would put the member out of searches
   * until it ended. An index with no room is waited for, since no more could be applied anyway.
   */
  private void excuseIfStarved(long applied, long searchable, long now) {
    if (released >= held) {
      held = applied;
      heldSinceNanos = now;
    }
    behind = searchable != IndexProgress.NOT_READY && searchable < excused;
    long heldNanos = now - heldSinceNanos;
    leavesItToOne =
        (heldNanos > Timing.INDEX_PATIENCE && timetable.hasBegun()) || (leavesItToOne && behind);
    long position = Math.min(applied, leavesItToOne ? elsewhere : covered);
    boolean starved = behind || leavesItToOne || (!outdating.isEmpty() && heldNanos > Timing.LEASE);
    if (starved && position > released && host.index.hasRoom(group)) {
      behind = true;
      excused = position;
      released = position;
      due = Math.max(due, position);
      outdating.removeIf(each -> each <= position);
    }
  }

  private static boolean isSettled(Release release, long searchable, long now) {
    return release.position <= searchable || now - release.dueNanos >= 0;
  }

  private void publish() {
    if (due != debt.due || released != debt.released) {
      long dueNanos = unsearchable.isEmpty() ? host.now() : unsearchable.getFirst().dueNanos;
      debt = new Debt(due, released, dueNanos);
    }
  }
}
