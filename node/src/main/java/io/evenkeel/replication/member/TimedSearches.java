package io.evenkeel.replication.member;

import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.Timing;
import io.evenkeel.store.GroupLog;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether this member's index has every timed edit that a search must show. Any thread may
 * ask.
 *
 * <p>A member is <em>in doubt</em> if its promise has run out, and its log has an edit of the share
 * that it would leave out. Two members know of every edit that has been shown, so a poll of all the
 * others but one settles that.
 */
public final class TimedSearches {
  private static final Duration INDEX_WAIT = Duration.ofNanos(Timing.INDEX_WAIT);

  private final Member member;
  private final Host host;
  private final GroupLog log;
  private final Timetable timetable;
  private final Polls polls;
  private final IndexGoals goals;

  TimedSearches(Member member, GroupLog log, Timetable timetable, Polls polls) {
    this.member = member;
    this.log = log;
    this.timetable = timetable;
    this.polls = polls;
    host = member.host;
    goals = new IndexGoals(member);
  }

  /** Completes with whether the index and the cut have all that was shown before that time. */
  public CompletableFuture<Boolean> confirm(Standing standing, SearchedShare share, long nanos) {
    long edit = doubted(standing, share, nanos);
    if (edit == 0) {
      return indexed(standing, share, nanos);
    } else if (edit > log.committed() && polls.areFailing(standing.epoch())) {
      var _ = polls.heardSince(standing.epoch(), nanos); // It goes on trying.
      return ShareGuard.NO;
    }
    var doubt = new Doubt(standing, share, nanos);
    host.loop.execute(doubt::begin);
    return doubt.settled.thenCompose(
        known -> known ? indexed(standing, share, nanos) : ShareGuard.NO);
  }

  /** The last edit that may have been shown by then without this member's knowledge, or 0. */
  private long doubted(Standing standing, SearchedShare share, long nanos) {
    if (timetable.isPromised(nanos)) {
      return 0;
    }
    // An edit that is owed reaches no index until this member has heard that it is committed.
    long committed = log.committed();
    long known = Math.max(timetable.timedAfter(), Math.min(timetable.mustShow(nanos), committed));
    return log.overwrites()
        .last(known, Math.max(standing.doubtful(), committed), share::isEditedIn);
  }

  /** It ends with the leader's next word, or with a poll. */
  private final class Doubt {
    final CompletableFuture<Boolean> settled = new CompletableFuture<>();
    private final Standing standing;
    private final SearchedShare share;
    private final long nanos;

    Doubt(Standing standing, SearchedShare share, long nanos) {
      this.standing = standing;
      this.share = share;
      this.nanos = nanos;
    }

    void begin() {
      look();
      if (!settled.isDone()) {
        var _ =
            settled.thenRun(() -> timetable.doubted(member.group().leader(), host.now() - nanos));
        var _ = polls.heardSince(standing.epoch(), nanos).thenAcceptAsync(this::polled, host.loop);
        if (member.isPaired()) {
          host.loop.schedule(Duration.ofNanos(Timing.UNHEARD), this::showIfIndexed);
        }
      }
    }

    private void look() {
      if (doubted(standing, share, nanos) == 0) {
        settled.complete(true);
      } else if (!settled.isDone()) {
        timetable.afterNextChange(this::look);
      }
    }

    /** Nobody else can answer for a pair, and nobody can cover, so it is not waited for long. */
    private void showIfIndexed() {
      if (doubted(standing, share, nanos) <= share.searchable(member)) {
        polled(false);
      }
    }

    /** A member that hears nobody cannot leave out an edit, but can show one that is committed. */
    private void polled(boolean heard) {
      long edit = heard || settled.isDone() ? 0 : doubted(standing, share, nanos);
      boolean known = edit <= log.committed();
      if (known && edit > 0) {
        member.owe(edit);
      }
      settled.complete(known);
    }
  }

  /** An edit that two other indexes have is waited for only briefly. */
  private CompletableFuture<Boolean> indexed(Standing standing, SearchedShare share, long nanos) {
    long searchable = Math.max(share.searchable(member), timetable.timedAfter());
    long lacked = log.overwrites().last(searchable, timetable.mustShow(nanos), share::isEditedIn);
    if (lacked == 0) {
      return ShareGuard.YES;
    }
    if (lacked > standing.releases().covered()) {
      return goals.await(share, lacked);
    }
    if (log.overwrites().last(searchable, timetable.overdue(), share::isEditedIn) != 0) {
      return ShareGuard.NO;
    }
    CompletableFuture<Boolean> reached = goals.await(share, lacked).copy();
    host.loop.schedule(INDEX_WAIT, () -> reached.complete(false));
    return reached;
  }

  /** The last edit of the share that an index at that cut shows, and no reply may yet; or 0. */
  public long early(SearchedShare share, long shown) {
    long upTo = Math.min(shown, share.searchable(member));
    return log.overwrites().awaited(timetable.mayShow(), upTo, share::isEditedIn);
  }
}
