package io.evenkeel.replication.member;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.replication.Timing;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Overwrites.Logged;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an index that trails an edit in its member's log may be searched.
 *
 * <p>Invariant: a read shows an edit without a member's word only once two others have {@linkplain
 * Clearance#promised promised} it, and {@link Timing#UNHEARD} has passed since. So for less than
 * that after a member logs an edit, or begins a {@linkplain Witnesses poll}, it has missed no such
 * read. Any thread may ask.
 */
public final class Trailing {
  /** Searches wait for it, and are covered meanwhile. A busy member must not seem cut off. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private static final long TRUST = Timing.UNHEARD - Timing.drift(2 * Timing.UNHEARD);

  private record Poll(long epoch, long startNanos, CompletableFuture<Boolean> settled) {}

  private final Member member;
  private final Host host;
  private final GroupLog log;
  private final Witnesses witnesses;

  /** Guarded by this. */
  private @Nullable Poll last;

  /**
   * That of the last poll, if it failed. Searches are then refused at once, so that other groups'
   * shares do not wait.
   */
  private volatile long failedEpoch;

  Trailing(Member member, GroupLog log, Witnesses witnesses) {
    this.member = member;
    this.log = log;
    this.witnesses = witnesses;
    host = member.host;
  }

  /**
   * Completes with whether the member's debt covers every edit that a read showed before the call.
   */
  public CompletableFuture<Boolean> confirm(Standing standing, long searchable) {
    long now = host.now();
    Logged lacked = log.overwrites().firstAfter(searchable);
    if (lacked == null
        || (lacked.point().epoch() == standing.epoch() && now - lacked.nanos() < TRUST)
        // A leader knows that nobody has shown what it has yet to commit.
        || lacked.point().position() > Math.max(standing.doubtful(), log.committed())) {
      return completedFuture(true);
    }
    CompletableFuture<Boolean> settled = recentPoll(standing.epoch(), now);
    return failedEpoch == standing.epoch() ? completedFuture(false) : settled;
  }

  private synchronized CompletableFuture<Boolean> recentPoll(long epoch, long now) {
    if (last == null || last.epoch != epoch || now - last.startNanos >= TRUST) {
      var settled =
          CompletableFuture.supplyAsync(this::poll, host.loop)
              .thenCompose(poll -> poll)
              .whenComplete((well, _) -> failedEpoch = Boolean.TRUE.equals(well) ? 0 : epoch);
      last = new Poll(epoch, now, settled);
    }
    return last.settled;
  }

  private CompletableFuture<Boolean> poll() {
    if (member.group().inSync().size() == 1) {
      return completedFuture(true); // The others may never return, and alone it commits nothing.
    }
    // A set of two passes over nobody, but the larger one that logged the edit may have.
    Logged lacked = log.overwrites().firstAfter(host.index.readyPosition(member.id));
    boolean inherited = lacked != null && lacked.point().epoch() < member.group().epoch();
    return witnesses.pollPromises(POLL_TIMEOUT, inherited ? 1 : 0);
  }
}
