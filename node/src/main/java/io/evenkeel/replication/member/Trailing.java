package io.evenkeel.replication.member;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Overwrites.Logged;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Decides whether an index that lacks an {@linkplain Timetable#timedAfter untimed} edit in its
 * member's log may be searched. Any thread may ask.
 *
 * <p>An owner shows an edit as soon as its index has it, and tells nobody. So a <em>cover</em> must
 * learn whether the edit is committed, and if so wait for its own index.
 *
 * <p>Any other member shows an edit without the owner's word only once the owner's peers have
 * {@linkplain Clearance#promised promised} it, and {@link Timing#UNHEARD} has passed since. So for
 * less than that after an <em>owner</em> logs an edit, or begins a {@linkplain Witnesses poll}, it
 * has missed nothing and need not wait. Promises are not handed on to a new set, so an owner treats
 * an earlier epoch's edits as a cover does. So does one that hears no peer, or has {@linkplain
 * Precedence given way}.
 */
public final class Trailing {
  private static final long TRUST = Timing.UNHEARD - Clock.drift(2 * Timing.UNHEARD);

  private final Member member;
  private final Host host;
  private final GroupLog log;
  private final Polls polls;
  private final Precedence precedence;
  private final IndexGoals goals;

  Trailing(Member member, GroupLog log, Polls polls, Precedence precedence) {
    this.member = member;
    this.log = log;
    this.polls = polls;
    this.precedence = precedence;
    host = member.host;
    goals = new IndexGoals(member);
  }

  /**
   * Completes with whether the index and the member's debt, between them, have every edit of the
   * share that was shown before the call.
   */
  public CompletableFuture<Boolean> confirm(Standing standing, SearchedShare share) {
    long searchable = share.searchable(member);
    // A leader knows that nobody has shown what it has yet to commit.
    long shown = Math.max(standing.doubtful(), log.committed());
    long untimed = Math.min(shown, standing.timetable().timedAfter());
    long lacked = log.overwrites().last(searchable, untimed, share::isEditedIn);
    return lacked == 0
        ? ShareGuard.YES
        : new Question(share, standing.epoch(), searchable).answer(lacked);
  }

  /** One search of a share whose index lacks an edit. */
  private final class Question {
    private final SearchedShare share;
    private final long epoch;
    private final long searchable;
    private final long askedNanos = host.now();

    Question(SearchedShare share, long epoch, long searchable) {
      this.share = share;
      this.epoch = epoch;
      this.searchable = searchable;
    }

    CompletableFuture<Boolean> answer(long lacked) {
      // Around a redefinition, this server's other edition may have shown more.
      long shownHere = host.index.furthestSearched(member.id, share.indexId());
      long covered =
          lastEdit(
              lacked,
              entry ->
                  share.isCoveredIn(entry, host.self.server())
                      || entry.point().epoch() != epoch
                      || precedence.gaveWay(entry)
                      || entry.point().position() <= shownHere);
      long overdue = lastEdit(lacked, entry -> askedNanos - entry.nanos() >= TRUST);
      return overdue <= covered
          ? asCover(covered)
          : asCover(covered).thenCombine(asOwner(overdue), Boolean::logicalAnd);
    }

    private long lastEdit(long upTo, Predicate<Logged> test) {
      return log.overwrites().last(searchable, upTo, test.and(share::isEditedIn));
    }

    private CompletableFuture<Boolean> asOwner(long position) {
      return polls
          .heardSince(epoch, askedNanos - TRUST)
          .thenCompose(
              heard -> {
                Standing now = member.standing();
                if (now == null || now.epoch() != epoch) {
                  return asCover(position); // A smaller set settles a poll without the promises.
                }
                return heard || position > log.committed()
                    ? completedFuture(heard)
                    : goals.await(share, position);
              });
    }

    private CompletableFuture<Boolean> asCover(long position) {
      if (position <= log.committed()) {
        return goals.await(share, position);
      }
      return polls
          .heardSince(epoch, askedNanos)
          .thenCompose(
              heard ->
                  heard || position <= log.committed()
                      ? goals.await(share, lastEdit(Math.min(position, log.committed()), _ -> true))
                      : ShareGuard.NO);
    }
  }
}
