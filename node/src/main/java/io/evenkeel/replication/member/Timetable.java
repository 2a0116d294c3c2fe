package io.evenkeel.replication.member;

import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.TimedEdits.Announcement;
import io.evenkeel.replication.TimedEdits.Echo;
import io.evenkeel.replication.TimedEdits.Owed;
import io.evenkeel.replication.TimedEdits.Step;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Schedule.Window;
import io.evenkeel.runtime.Clock;
import io.evenkeel.store.GroupLog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * When a group's edits and deletes take effect, as far as this member knows. Indexes take them
 * early, and searches leave them out until they are due. It is changed on the loop, and any thread
 * may ask.
 *
 * <p>A member knows a due time only within bounds. It <em>must</em> show the edit from the earlier
 * bound, and <em>may</em> from the later, if a second member knows of it too. So once anyone has
 * shown an edit, every member either must show it, or is {@linkplain TimedSearches in doubt} and
 * finds out by a poll.
 */
public final class Timetable {
  /** What {@link #timedAfter} is until a leader has begun to time edits. */
  private static final long NEVER = Long.MAX_VALUE;

  /** Longer than any search waits. */
  private static final long LONG_AGO = 100_000 * Timing.SECOND;

  private final Host host;
  private final GroupLog log;
  private final Set<Runnable> watchers = new LinkedHashSet<>();
  private volatile Schedule schedule;
  private volatile long timedAfter = NEVER;

  /** Whether the other member of an earlier pair may have shown any commit, and told nobody. */
  private volatile boolean owesCommits;

  /** That of the last promise, if there has been one in this epoch. */
  private @Nullable Long lastNoticeNanos;

  Timetable(Host host, GroupLog log) {
    this.host = host;
    this.log = log;
    schedule = new Schedule(0, List.of(), 0, 0, host.now() - LONG_AGO);
  }

  /** An index may not have split yet, and would then hide both halves' edits by one half's cut. */
  void inherit(Timetable whole) {
    timedAfter = whole.timedAfter;
    owesCommits = whole.owesCommits;
    change(whole.schedule.owing(log.applied()));
  }

  void moved(Group previous) {
    owesCommits |= previous.inSync().size() <= 2;
    lastNoticeNanos = null;
    change(schedule.inNewEpoch(host.now() - LONG_AGO));
  }

  /** The position after which edits are timed. {@link Clearance} orders the earlier ones. */
  public long timedAfter() {
    return timedAfter;
  }

  public boolean hasBegun() {
    return timedAfter != NEVER;
  }

  /** The cut of a search that came at that time. */
  public long mustShow(long nanos) {
    return Math.max(mayBeDue(nanos), shownUntimed());
  }

  private long mayBeDue(long nanos) {
    return Math.max(schedule.mustShow(nanos), owesCommits ? log.committed() : 0);
  }

  /** The position up to which any reply may now show the timed edits. */
  public long mayShow() {
    Schedule now = schedule;
    return Math.max(Math.min(now.due(host.now()), now.witnessed()), shownUntimed());
  }

  /** Whether any reply may now show every edit up to that position, timed or not. */
  public boolean isDue(long position) {
    return log.overwrites().cleared() >= timedAfter && position <= mayShow();
  }

  /** What is acknowledged needs no due time, and what is not timed has none. */
  private long shownUntimed() {
    return Math.max(timedAfter, log.overwrites().cleared());
  }

  /** How long it is until the position may be shown, or null if that is not known yet. */
  public @Nullable Long mayShowIn(long position) {
    Schedule now = schedule;
    if (position <= shownUntimed()) {
      return 0L;
    }
    return position <= now.witnessed() ? now.dueIn(position, host.now()) : null;
  }

  /** The last position that has been due for longer than a search waits for an index. */
  long overdue() {
    return schedule.due(host.now() - Timing.INDEX_WAIT);
  }

  /** The last position that has a due time. */
  public long lastStep() {
    return schedule.last();
  }

  public long owed() {
    return schedule.owed();
  }

  /** Whether this member knows of every edit that was due by then. */
  public boolean isPromised(long nanos) {
    return nanos - schedule.promisedNanos() < 0;
  }

  /** Asks the leader for a longer notice, since a search has been in doubt for so long. */
  void doubted(int leader, long waitedNanos) {
    if (lastNoticeNanos != null) {
      host.notices.doubted(leader, lastNoticeNanos, waitedNanos);
    }
  }

  /** Runs the task once, when more is known. */
  void afterNextChange(Runnable task) {
    host.loop.requireInLoop();
    watchers.add(task);
  }

  private void change(Schedule next) {
    host.loop.requireInLoop();
    schedule = next.overdueAt(host.now() - Timing.INDEX_WAIT);
    if (!watchers.isEmpty()) {
      // In a task of their own, so that no search goes on in the midst of a message.
      watchers.forEach(host.loop::execute);
      watchers.clear();
    }
  }

  /** Has every search show the edits up to a committed position, though they may not be due. */
  public void owe(long position) {
    if (position > schedule.owed()) {
      change(schedule.owing(position));
    }
  }

  /** What to tell a member that polls. */
  @Nullable Owed testify() {
    return timedAfter == NEVER ? null : owedUpTo(mayBeDue(host.now()));
  }

  Owed owedUpTo(long position) {
    return new Owed(position, schedule.dueIn(position, host.now()));
  }

  /** Takes what another member knows to be owed. */
  public void learn(Owed owed) {
    Schedule next = schedule.owing(owed.position());
    if (owed.dueInNanos() != null) {
      long now = host.now();
      var window = new Window(owed.position(), now, now + Timing.promise(owed.dueInNanos()));
      next = next.with(List.of(window)).witnessedTo(owed.position());
    }
    change(next);
  }

  /** Takes the leader's announcement. Call it before the entries that came with it are logged. */
  public void hear(Replica leader, Announcement word) {
    timedAfter = word.timedAfter();
    long leaderNanos = host.neighbours.readClock(leader, word.nanos());
    long now = host.now();
    lastNoticeNanos = word.yourNanos() == null ? null : word.noticeNanos();
    var told = new ArrayList<>(List.of(new Window(word.due(), now, now)));
    for (Step step : word.steps()) {
      long latest = now + Timing.promise(Math.max(0, step.dueNanos() - leaderNanos));
      told.add(new Window(step.position(), earliest(word, step.dueNanos()), latest));
    }
    change(
        schedule
            .owing(word.due())
            .with(told)
            .witnessedTo(told.getLast().position())
            .promisedUntil(earliest(word, word.promisedNanos())));
    owesCommits &= word.yourNanos() == null;
  }

  /** A time on this clock until which the leader's cannot have reached that one. */
  private long earliest(Announcement word, long leaderNanos) {
    long ahead = leaderNanos - word.nanos();
    return word.yourNanos() == null
        ? host.now() - LONG_AGO
        : word.yourNanos() + ahead - Clock.drift(Math.abs(ahead));
  }

  /** The last position that this member will show when it is due. */
  public long known() {
    return Math.max(schedule.last(), schedule.owed());
  }

  /** What to tell the leader, if edits are timed. */
  public @Nullable Echo echo(Replica leader) {
    Long passed = host.neighbours.clockHasPassed(leader);
    return timedAfter == NEVER
        ? null
        : new Echo(
            known(),
            owed(),
            host.index.searchablePosition(log.group()),
            host.now(),
            passed,
            host.notices.wantedOf(leader.server()));
  }

  /** Has this member, as the leader, time the edits that it logs from now on. */
  public void begin() {
    host.loop.requireInLoop();
    timedAfter = Math.min(timedAfter, log.last().position());
  }

  /** Notes that this leader's epoch has committed that entry, and so all before it are due. */
  public void establish(long epochStart) {
    change(schedule.withStep(epochStart, host.now()).owing(epochStart));
    owesCommits = false;
  }

  /** Notes the leader's own next step. */
  public void step(long position, long dueNanos) {
    change(schedule.withStep(position, dueNanos));
  }

  /**
   * Notes the followers' echoes.
   *
   * @param heardNanos a time by which they had heard of no edit that this leader does not know
   */
  public void echoed(long witnessed, @Nullable Long heardNanos) {
    Schedule next = schedule.witnessedTo(witnessed);
    change(heardNanos == null ? next : next.promisedUntil(heardNanos + Timing.UNANNOUNCED));
  }

  /** The leader's steps, for a follower whose clock has passed that time. */
  public Announcement announce(@Nullable Long yourNanos, long promisedNanos, long noticeNanos) {
    long now = host.now();
    long due = schedule.due(now);
    List<Step> ahead =
        schedule.windows().stream()
            .filter(window -> window.position() > due)
            .map(window -> new Step(window.position(), window.latestNanos()))
            .toList();
    return new Announcement(timedAfter, now, yourNanos, due, ahead, promisedNanos, noticeNanos);
  }
}
