package io.evenkeel.replication.member;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Owe;
import io.evenkeel.replication.PeerMessage.Owing;
import io.evenkeel.replication.Timing;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.IndexProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds a read of an edit until the members' searches count the older version no more.
 *
 * <p>That is usually when the leader has every member's release. Failing that, a member whose own
 * index shows the edit asks the others, and after a grace has them refuse searches until theirs do.
 * So one that can answer is always left. One that is silent is told, but not waited for, because
 * one failure must make no id unreadable. Another must have answered, from which the silent one
 * {@linkplain Trailing hears of it} before its next search.
 */
public final class Clearance {
  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final Duration SILENCE = Duration.ofNanos(Timing.UNHEARD);
  private static final Duration TIMEOUT = Duration.ofMillis(250);
  private static final long GRACE = 100 * Timing.MILLI;

  private static final class Waiter {
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    final long position;
    final long sinceNanos;

    /** When this member's index was last seen to lack the position. */
    long lackedNanos;

    Waiter(long position, long nowNanos) {
      this.position = position;
      sinceNanos = nowNanos;
      lackedNanos = nowNanos;
    }
  }

  private final Member member;
  private final Host host;
  private final GroupLog log;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean watching;
  private long promised;

  Clearance(Member member, GroupLog log) {
    this.member = member;
    this.log = log;
    host = member.host;
  }

  /** Notes that the members owe that position, and says whether it passed an edit or delete. */
  public boolean clear(long position) {
    boolean passed = log.overwrites().clear(position);
    long indexed = host.index.readyPosition(member.id);
    log.overwrites().indexed(indexed == IndexProgress.NOT_READY ? position : indexed);
    waiters.removeIf(waiter -> waiter.position <= position && waiter.done.complete(true));
    return passed;
  }

  /** Completes with whether the committed position was cleared in time. */
  public CompletableFuture<Boolean> await(long position) {
    if (position <= log.overwrites().cleared()) {
      return CompletableFuture.completedFuture(true);
    }
    log.apply(host.map.version()); // A poll may have told of the commit, and no leader.
    var waiter = new Waiter(position, host.now());
    waiters.add(waiter);
    if (!watching) {
      watching = true;
      host.loop.schedule(PAUSE, this::look);
    }
    return waiter.done;
  }

  /** Answers another member. */
  public Owing owe(Owe ask) {
    long position = Math.max(ask.atLeast(), Math.min(ask.wanted(), member.searchable()));
    promise(position);
    return new Owing(position);
  }

  /** The highest position that this member has come to owe for the sake of a read. */
  long promised() {
    return promised;
  }

  private void promise(long position) {
    promised = Math.max(promised, position);
    member.releases().owe(position);
  }

  private void look() {
    long now = host.now();
    waiters.removeIf(
        waiter ->
            (!member.answersFrom(log) || now - waiter.sinceNanos > Timing.LONGEST_HOLD)
                && waiter.done.complete(false));
    long searchable = member.searchable();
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
    }
  }

  private void askAll(long wanted, long atLeast) {
    promise(wanted);
    if (member.peers().isEmpty()) {
      // A member that was removed from a set of two asks nobody while its lease lasts.
      if (!member.fence.holds()) {
        clear(wanted);
      }
      lookAgain();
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
        witnessed = true;
        host.loop.schedule(SILENCE, () -> end(true));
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
          clear(owed);
        }
        lookAgain();
      }
    }
  }

  private CompletableFuture<Owing> call(Replica peer, long wanted, long atLeast, Duration timeout) {
    var request = new Owe(member.id, peer.bootId(), wanted, atLeast);
    return host.parts.calls().call(host.map.server(peer.server()).address(), request, timeout);
  }
}
