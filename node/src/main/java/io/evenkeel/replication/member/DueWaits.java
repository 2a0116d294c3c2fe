package io.evenkeel.replication.member;

import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.TimedEdits.Owed;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.GroupLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds a read of a timed edit until that may be shown. Confined to the loop.
 *
 * <p>The leader's step usually comes soon. But one failure must make no id unreadable, so a member
 * whose own index has the edit can <em>insist</em> on it: it has all the others but one owe the
 * edit, and waits {@link Timing#UNANNOUNCED}. The one that did not hear has no promise left by
 * then, so it polls before its next search.
 */
public final class DueWaits {
  private static final long PAUSE = 10 * Timing.MILLI;

  /** How long an edit that this member's index has may go without a step. */
  private static final long GRACE = 100 * Timing.MILLI;

  /** How long a read that has an older version to give waits to learn the due time. */
  private static final long SOON = 200 * Timing.MILLI;

  /** Who waits. */
  public enum Reader {
    /** It has nothing else to give. */
    READ,
    /** It has other shares to answer, so it does not wait while the member is cut off. */
    SEARCH,
    /** It has the version before the edit, so nobody insists for it. */
    READ_WITH_OLDER
  }

  private static final class Waiter {
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    final long position;
    final Reader reader;
    final long sinceNanos;
    final HoldLimit limit;

    /** When this member's index was last seen to lack the position. */
    long lackedNanos;

    Waiter(long position, Reader reader, HoldLimit limit, long nowNanos) {
      this.position = position;
      this.reader = reader;
      this.limit = limit;
      sinceNanos = nowNanos;
      lackedNanos = nowNanos;
    }
  }

  private final Member member;
  private final Host host;
  private final GroupLog log;
  private final Timetable timetable;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Runnable look = this::look;
  private Loop.@Nullable Timer timer;
  private boolean looksSoon;
  private boolean insisting;

  /** Whether it last insisted in vain. A search has other shares to answer, so none then waits. */
  private boolean cutOff;

  DueWaits(Member member, GroupLog log, Timetable timetable) {
    this.member = member;
    this.log = log;
    this.timetable = timetable;
    host = member.host;
  }

  /** Completes with whether the committed position came due in time. */
  public CompletableFuture<Boolean> await(long position, Reader reader) {
    host.loop.requireInLoop();
    if (position <= timetable.mayShow()) {
      return ShareGuard.YES;
    }
    var waiter = new Waiter(position, reader, new HoldLimit(member, position), host.now());
    waiters.add(waiter);
    if (!looksSoon) {
      looksSoon = true;
      host.loop.execute(look);
    }
    return waiter.done;
  }

  private void look() {
    looksSoon = false;
    long now = host.now();
    long due = timetable.mayShow();
    end(waiter -> waiter.position <= due, true);
    end(waiter -> !member.answersFrom(log) || waiter.limit.isOver(now), false);
    end(
        waiter ->
            waiter.reader == Reader.READ_WITH_OLDER
                && now - waiter.sinceNanos >= SOON
                && timetable.mayShowIn(waiter.position) == null,
        false);
    long searchable = member.indexed();
    long pause = PAUSE;
    long overdue = 0;
    for (Waiter waiter : List.copyOf(waiters)) {
      Long dueIn = timetable.mayShowIn(waiter.position);
      if (dueIn != null) {
        pause = Math.min(pause, dueIn);
        continue;
      } else if (waiter.position > searchable || waiter.reader == Reader.READ_WITH_OLDER) {
        waiter.lackedNanos = now;
        continue;
      } else if (waiter.reader == Reader.SEARCH && cutOff) {
        waiter.done.complete(false); // It stays, so that the member goes on insisting.
      }
      long grace = member.isPaired() && waiter.position <= timetable.owed() ? 0 : GRACE;
      if (now - waiter.lackedNanos >= grace) {
        overdue = Math.max(overdue, waiter.position);
      }
    }
    lookAgainIn(pause);
    if (overdue > 0 && !insisting) {
      insist(overdue);
    }
  }

  private void lookAgainIn(long nanos) {
    if (timer != null) {
      timer.cancel();
    }
    timer = waiters.isEmpty() ? null : host.loop.schedule(Duration.ofNanos(nanos), look);
    cutOff &= !waiters.isEmpty();
    if (!waiters.isEmpty()) {
      timetable.afterNextChange(look);
    }
  }

  private void end(Predicate<Waiter> which, boolean due) {
    List<Waiter> ended = new ArrayList<>();
    waiters.removeIf(waiter -> which.test(waiter) && ended.add(waiter));
    ended.forEach(waiter -> waiter.done.complete(due));
  }

  private void insist(long position) {
    member.owe(position);
    if (member.peers().isEmpty()) {
      // Members that were removed can vouch for each other while their leases last.
      insisted(position, !member.fence.holds(), 0);
      return;
    }
    insisting = true;
    CompletableFuture<Boolean> told = member.witnesses().tell(timetable.owedUpTo(position));
    // The peer knows that the set is a pair, so it takes nobody else's word.
    if (member.isPaired()) {
      insisted(position, true, Timing.UNANNOUNCED);
    } else {
      var _ = told.thenAccept(heard -> insisted(position, heard, Timing.UNANNOUNCED));
    }
  }

  private void insisted(long position, boolean heard, long waitNanos) {
    // The last of a pair is not cut off: it has only to outwait a lease.
    cutOff = !heard && !(member.peers().isEmpty() && member.fence.followsAPair());
    if (heard) {
      timetable.learn(new Owed(position, waitNanos));
      insisting = false;
    } else {
      insisting = true;
      host.loop.schedule(Duration.ofNanos(PAUSE), () -> insisting = false);
    }
  }
}
