package io.evenkeel.replication.member;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Owe;
import io.evenkeel.replication.PeerMessage.Owing;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.Timing;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.IndexProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds a read of an {@linkplain Timetable#timedAfter untimed} edit, or a cover's answer, until no
 * member's searches count the older version.
 *
 * <p>That is usually when the leader has every member's release. Failing that, a member whose own
 * index shows the edit asks the others, and after a grace has them refuse searches until theirs do.
 * So one that can answer is always left. One that is silent is told, but not waited for, because
 * one failure must make no id unreadable. It {@linkplain Trailing asks a peer} before its next
 * search, so in a set of three the third must have answered.
 *
 * <p>A cover need not wait for all that if the owner {@linkplain Precedence gives way} first.
 */
public final class Clearance {
  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final Duration SILENCE = Duration.ofNanos(Timing.UNHEARD);
  private static final Duration TIMEOUT = Duration.ofMillis(250);

  /** How long an index may lack what another shows, before it refuses searches. */
  static final long GRACE = 100 * Timing.MILLI;

  /** After so many rounds in a row that nobody answers, searches wait no more. */
  private static final int ROUNDS_IN_VAIN = 4;

  /** A share as a search found it in the index. */
  private record Cover(SearchedShare share, long searchable) {}

  private static final class Waiter {
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    final long position;
    final @Nullable Cover cover;
    final long sinceNanos;

    /** When this member's index was last seen to lack the position. */
    long lackedNanos;

    Waiter(long position, @Nullable Cover cover, long nowNanos) {
      this.cover = cover;
      this.position = position;
      sinceNanos = nowNanos;
      lackedNanos = nowNanos;
    }
  }

  private final Member member;
  private final Host host;
  private final GroupLog log;
  private final Precedence precedence;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean watching;
  private long promised;
  private int failedRounds;

  Clearance(Member member, GroupLog log, Precedence precedence) {
    this.member = member;
    this.precedence = precedence;
    this.log = log;
    host = member.host;
  }

  /** Notes that the members owe that position, and says whether it passed an edit or delete. */
  public boolean clear(long position) {
    host.loop.requireInLoop();
    if (position > log.overwrites().cleared()) {
      failedRounds = 0;
    }
    boolean passed = log.overwrites().clear(position);
    log.overwrites().indexed(member.indexed());
    complete(waiter -> waiter.position <= position, true);
    return passed;
  }

  private void complete(Predicate<Waiter> which, boolean cleared) {
    if (!waiters.isEmpty()) {
      List<Waiter> ended = new ArrayList<>();
      waiters.removeIf(waiter -> which.test(waiter) && ended.add(waiter));
      ended.forEach(waiter -> waiter.done.complete(cleared));
    }
  }

  /** Completes with whether the committed position was cleared in time. */
  public CompletableFuture<Boolean> await(long position) {
    return await(position, null);
  }

  /**
   * Completes with whether the share may be shown as the index now has it. Only the edits of other
   * owners' listings are waited for. Any thread may ask.
   */
  public CompletableFuture<Boolean> await(SearchedShare share) {
    long searchable = share.searchableUntimed(member);
    if (searchable == IndexProgress.NOT_READY) {
      return ShareGuard.NO;
    }
    long uncleared =
        log.overwrites()
            .awaited(0, searchable, entry -> share.isCoveredIn(entry, host.self.server()));
    if (uncleared == 0) {
      return ShareGuard.YES;
    }
    var cover = new Cover(share, searchable);
    // An owner that has given way ahead is asked too, so that it goes on doing so.
    if (precedence.isWorthAsking(share.owner(), uncleared)) {
      host.loop.execute(() -> precedence.ask(share, this::releaseCovers));
    }
    return awaited(cover) == 0 ? ShareGuard.YES : host.onLoop(() -> await(awaited(cover), cover));
  }

  /** The last edit that the cover has, and that another server may yet answer without; or 0. */
  private long awaited(Cover cover) {
    return log.overwrites()
        .awaited(
            0,
            cover.searchable,
            entry ->
                cover.share.isEditedIn(
                    entry,
                    owner -> owner != host.self.server() && !precedence.gaveWay(owner, entry)));
  }

  private void releaseCovers() {
    complete(waiter -> waiter.cover != null && awaited(waiter.cover) == 0, true);
    for (Waiter waiter : waiters) {
      if (waiter.cover != null) {
        precedence.ask(waiter.cover.share, this::releaseCovers);
      }
    }
  }

  private CompletableFuture<Boolean> await(long position, @Nullable Cover cover) {
    if (position <= log.overwrites().cleared()) {
      return ShareGuard.YES;
    }
    var waiter = new Waiter(position, cover, host.now());
    if (!refuseIfCutOff(waiter) || waiters.stream().allMatch(each -> each.position < position)) {
      waiters.add(waiter);
    }
    if (!watching) {
      watching = true;
      // The leader's word mostly comes within the pause, but a cover holds up a whole frame.
      host.loop.schedule(cover != null ? Duration.ZERO : PAUSE, this::look);
    }
    return waiter.done;
  }

  /** A search has other shares to answer. Its waiter stays, so that the rounds go on. */
  private boolean refuseIfCutOff(Waiter waiter) {
    return waiter.cover != null && failedRounds >= ROUNDS_IN_VAIN && waiter.done.complete(false);
  }

  private void endRound(boolean cleared, long position) {
    if (cleared) {
      failedRounds = 0;
      clear(position);
    } else {
      failedRounds++;
      List.copyOf(waiters).forEach(this::refuseIfCutOff);
    }
    lookAgain();
  }

  /** Answers another member. */
  public Owing owe(Owe ask) {
    long position = Math.max(ask.atLeast(), Math.min(ask.wanted(), member.indexed()));
    promise(position);
    return new Owing(position);
  }

  /** The highest position that this member has come to owe for the sake of a read. */
  long promised() {
    return promised;
  }

  void promise(long position) {
    host.loop.requireInLoop();
    promised = Math.max(promised, position);
    member.releases().owe(position);
  }

  private void look() {
    long now = host.now();
    complete(
        waiter -> !member.answersFrom(log) || now - waiter.sinceNanos > Timing.LONGEST_HOLD, false);
    long searchable = member.indexed();
    long shown = 0;
    long overdue = 0;
    for (Waiter waiter : waiters) {
      if (waiter.position > searchable) {
        waiter.lackedNanos = now;
      } else {
        shown = Math.max(shown, waiter.position);
        overdue = now - waiter.lackedNanos < GRACE ? overdue : Math.max(overdue, waiter.position);
      }
    }
    if (shown > 0) {
      askAll(shown, overdue);
    } else {
      lookAgain();
    }
  }

  private void lookAgain() {
    watching = !waiters.isEmpty();
    if (watching) {
      host.loop.schedule(PAUSE, this::look);
    } else {
      failedRounds = 0;
    }
  }

  private void askAll(long wanted, long atLeast) {
    promise(wanted);
    if (member.peers().isEmpty()) {
      // Members that were removed can vouch for each other while their leases last.
      endRound(!member.fence.holds(), wanted);
    } else {
      new Round(wanted).start(atLeast);
    }
  }

  /** Asks each peer once. */
  private final class Round {
    private final Set<Replica> silent = new LinkedHashSet<>(member.peers());
    private final List<Replica> inSync = member.group().inSync();
    private final long wanted;
    private long owed;
    private int open = silent.size();
    private boolean witnessed;
    private boolean over;

    Round(long wanted) {
      this.wanted = wanted;
      owed = wanted;
    }

    void start(long atLeast) {
      for (Replica peer : List.copyOf(silent)) {
        var _ =
            call(peer, wanted, atLeast, TIMEOUT)
                .whenCompleteAsync((reply, _) -> answered(peer, reply), host.loop);
      }
      // The peer knows that the set is a pair, so it takes nobody else's word.
      if (member.isPaired()) {
        outwaitTheSilent();
      }
    }

    private void outwaitTheSilent() {
      witnessed = true;
      host.loop.schedule(SILENCE, () -> end(true));
    }

    private void answered(Replica peer, @Nullable Owing reply) {
      open--;
      if (reply != null) {
        silent.remove(peer);
        owed = Math.min(owed, reply.position());
      }
      if (silent.isEmpty()) {
        end(true);
      } else if (reply != null && !witnessed && inSync.contains(peer)) {
        outwaitTheSilent();
      } else if (open == 0 && !witnessed) {
        end(false);
      }
    }

    private void end(boolean cleared) {
      if (!over) {
        over = true;
        if (cleared) {
          for (Replica peer : silent) {
            var _ = call(peer, owed, owed, Duration.ofNanos(Timing.LEASE));
          }
        }
        endRound(cleared, owed);
      }
    }
  }

  private CompletableFuture<Owing> call(Replica peer, long wanted, long atLeast, Duration timeout) {
    var request = new Owe(member.id, member.depth(), peer.bootId(), wanted, atLeast);
    return host.parts.calls().call(host.map.server(peer.server()).address(), request, timeout);
  }
}
