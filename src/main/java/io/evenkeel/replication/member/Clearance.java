package io.evenkeel.replication.member;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Owe;
import io.evenkeel.replication.PeerMessage.Owing;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Futures;
import io.evenkeel.store.GroupLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a read of an edit until the members' searches count the older version no more.
 *
 * <p>That is usually when the leader has every member's release. Failing that, a member whose own
 * index shows the edit asks the others, and after a grace has them refuse searches until theirs do.
 * So one that can answer is always left. One that is silent is told, but not waited for, because
 * one failure must make no id unreadable.
 */
public final class Clearance {
  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final Duration SILENCE = Duration.ofMillis(50);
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

  Clearance(Member member, GroupLog log) {
    this.member = member;
    this.log = log;
    host = member.host;
  }

  /** Notes that the members owe that position, and says whether it passed an edit or delete. */
  public boolean clear(long position) {
    boolean passed = log.overwrites().clear(position);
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
    member.releases().owe(position);
    return new Owing(position);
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
    member.releases().owe(wanted);
    var _ =
        Futures.all(member.peers().stream().map(peer -> ask(peer, wanted, atLeast)).toList())
            .thenAcceptAsync(
                replies -> {
                  clear(replies.stream().mapToLong(Owing::position).min().orElse(wanted));
                  lookAgain();
                },
                host.loop);
  }

  private CompletableFuture<Owing> ask(Replica peer, long wanted, long atLeast) {
    return call(peer, wanted, atLeast, SILENCE)
        .exceptionallyAsync(
            _ -> {
              var _ = call(peer, wanted, wanted, Duration.ofNanos(Timing.LEASE));
              return new Owing(wanted);
            },
            host.loop);
  }

  private CompletableFuture<Owing> call(Replica peer, long wanted, long atLeast, Duration timeout) {
    var request = new Owe(member.id, peer.bootId(), wanted, atLeast);
    return host.parts.calls().call(host.map.server(peer.server()).address(), request, timeout);
  }
}
