package io.evenkeel.replication.log;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.replication.TimedEdits;
import io.evenkeel.replication.TimedEdits.Announcement;
import io.evenkeel.replication.TimedEdits.Echo;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Notices;
import io.evenkeel.replication.member.Timetable;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Overwrites;
import io.evenkeel.store.Overwrites.Logged;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side of the {@link Timetable}. Each message to a follower promises that no edit which
 * it does not name is due within the notice. So followers can leave such edits out without asking,
 * and the next step is due when the last promise ends.
 */
final class Announcer {
  private static final long SHORTEST_NOTICE = 2 * Timing.MILLI;
  private static final long LONGEST_USUAL_NOTICE = 100 * Timing.MILLI;
  private static final int STEPS_AVERAGED = 4;

  private final Leader leader;
  private final Member member;
  private final Host host;
  private final Timetable timetable;
  private final Overwrites overwrites;

  /** Whether the epoch has committed, before which other members may know of other steps. */
  private boolean established;

  private long promisedNanos;

  /** How long edits have lately been in the log before their steps. */
  private long usualWaitNanos;

  private long steppedNanos;

  private Loop.@Nullable Timer timer;
  private long timerNanos;

  Announcer(Leader leader) {
    this.leader = leader;
    member = leader.member;
    host = member.host;
    timetable = member.timetable();
    overwrites = member.log().overwrites();
    promisedNanos = host.now();
    steppedNanos = promisedNanos;
  }

  void beginEpoch() {
    established = false;
  }

  /** Call it before an entry is logged. */
  void beginIfSpoken() {
    if (host.parts.network().level().current() >= TimedEdits.LEVEL) {
      timetable.begin();
    }
  }

  /**
   * Makes the next step, tells the followers what they need to know by now, and gives the position
   * up to which every edit may be shown. Call it whenever anything has advanced in an epoch that
   * has committed.
   *
   * @param indexed what all members but one have released
   */
  long advance(long epochStart, long indexed) {
    if (!timetable.hasBegun()) {
      return Long.MAX_VALUE;
    }
    if (!established) {
      established = true;
      promisedNanos = host.now();
      timetable.establish(epochStart);
    }
    step(indexed);
    leader.needed().forEach(this::renew);
    Logged next = overwrites.firstAfter(timetable.mayShow());
    if (next == null) {
      return Long.MAX_VALUE;
    }
    Long dueIn = timetable.mayShowIn(next.point().position());
    if (dueIn != null) {
      wakeAt(host.now() + dueIn);
    }
    return next.point().position() - 1;
  }

  /**
   * None without searches. Otherwise it is the longest that a follower wants, and enough to last
   * until a usual edit has its step, or one that has waited long, so that few promises are renewed.
   */
  private long notice() {
    long wanted = -1;
    for (FollowerLink link : leader.needed()) {
      wanted = Math.max(wanted, requireNonNullElse(link.wantedNoticeNanos(), -1L));
    }
    if (wanted < 0) {
      return 0;
    }
    Logged oldest = overwrites.firstAfter(lastStep());
    long waited = oldest == null ? 0 : host.now() - oldest.nanos();
    long lasting = Math.max(Math.min(usualWait() * 3 / 2, LONGEST_USUAL_NOTICE), waited / 2);
    return Math.clamp(Math.max(wanted, lasting), SHORTEST_NOTICE, Timing.LONGEST_NOTICE);
  }

  private long usualWait() {
    return Notices.faded(usualWaitNanos, host.now() - steppedNanos);
  }

  private long lastStep() {
    return Math.max(timetable.lastStep(), timetable.timedAfter());
  }

  private void step(long indexed) {
    long position = Math.max(overwrites.last(lastStep(), indexed, _ -> true), timetable.owed());
    if (position > lastStep()) {
      long now = host.now();
      Logged edit = overwrites.firstAfter(position - 1);
      long usual = usualWait();
      long waited = edit == null ? usual : Math.min(now - edit.nanos(), LONGEST_USUAL_NOTICE);
      usualWaitNanos = usual + (waited - usual) / STEPS_AVERAGED;
      steppedNanos = now;
      timetable.step(position, promisedNanos - now > 0 ? promisedNanos : now);
      member.releases().update(member.log().applied());
    }
  }

  /** A step travels with the next message, or when half of the follower's promise is left. */
  private void renew(FollowerLink link) {
    boolean untold = link.toldStep < timetable.lastStep();
    if (untold || (overwrites.firstAfter(lastStep()) != null && notice() > 0)) {
      if (host.now() - link.renewNanos >= 0) {
        link.renew();
      }
      if (link.renewNanos - host.now() > 0) {
        wakeAt(link.renewNanos);
      }
    }
  }

  private void wakeAt(long nanos) {
    if (timer == null || nanos - timerNanos < 0) {
      close();
      timerNanos = nanos;
      timer =
          host.loop.schedule(
              Duration.ofNanos(Math.max(0, nanos - host.now())),
              () -> {
                timer = null;
                member.advanced();
              });
    }
  }

  /** What to tell a follower now, if edits are timed. */
  @Nullable Announcement announceTo(FollowerLink link) {
    if (!timetable.hasBegun()) {
      return null;
    }
    if (!established) {
      long now = host.now();
      return new Announcement(timetable.timedAfter(), now, null, 0, List.of(), now, 0);
    }
    step(0); // Nothing is promised of an edit that is owed.
    long noticeNanos = notice();
    Long passed = host.neighbours.clockHasPassed(link.replica);
    long now = host.now();
    // It moves in strides, so that a busy group has few steps ahead.
    if (promisedNanos - now <= noticeNanos * 3 / 4) {
      promisedNanos = now + noticeNanos;
    }
    link.toldStep = timetable.lastStep();
    link.renewNanos = promisedNanos - noticeNanos / 2;
    return timetable.announce(passed, promisedNanos, noticeNanos);
  }

  /** A joiner is no witness, since a member that has yet to take its pledge would not ask it. */
  void hear(FollowerLink link, Echo echo) {
    host.neighbours.readClock(link.replica, echo.nanos());
    timetable.owe(echo.owed());
    boolean inSync = member.group().inSync().contains(link.replica);
    if (established) {
      timetable.echoed(inSync ? echo.known() : 0, heardNanos());
    }
  }

  /** The last time at which the followers' echoes were as good as a poll, if there is one. */
  private @Nullable Long heardNanos() {
    Long last = null;
    for (FollowerLink link : leader.needed()) {
      Long nanos = link.heardNanos();
      if (nanos != null && (last == null || nanos - last > 0) && isSettledAt(nanos)) {
        last = nanos;
      }
    }
    return last;
  }

  private boolean isSettledAt(long nanos) {
    int unheard = 0;
    boolean vouched = false;
    for (FollowerLink link : leader.needed()) {
      Long heard = link.heardNanos();
      if (heard == null || heard - nanos < 0) {
        unheard++;
      } else {
        vouched |= member.group().inSync().contains(link.replica);
      }
    }
    return unheard <= 1 && vouched;
  }

  void close() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
