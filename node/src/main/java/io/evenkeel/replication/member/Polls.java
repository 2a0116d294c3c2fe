package io.evenkeel.replication.member;

import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The polls of a member's {@link Witnesses} that searches wait for. Any thread may ask. */
final class Polls {
  /** Searches wait for it, and are covered meanwhile. A busy member must not seem cut off. */
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** No search waits behind a poll that is older than this. */
  private static final long FRESH = Timing.UNHEARD - Clock.drift(2 * Timing.UNHEARD);

  private record Poll(long epoch, long startNanos, CompletableFuture<Boolean> settled) {}

  private final Host host;
  private final Witnesses witnesses;

  /** Guarded by this. */
  private @Nullable Poll last;

  /**
   * That of the last poll, if it failed. Searches are then refused at once, so that other groups'
   * shares do not wait.
   */
  private volatile long failedEpoch;

  Polls(Host host, Witnesses witnesses) {
    this.host = host;
    this.witnesses = witnesses;
  }

  boolean areFailing(long epoch) {
    return failedEpoch == epoch;
  }

  /** Completes with whether a poll that began at that time or later has settled. */
  CompletableFuture<Boolean> heardSince(long epoch, long nanos) {
    boolean failing = areFailing(epoch);
    CompletableFuture<Boolean> settled = pollSince(epoch, failing ? host.now() - FRESH : nanos);
    return failing ? ShareGuard.NO : settled;
  }

  /** Searches that come while a poll is out share the next, so polls do not grow with searches. */
  private CompletableFuture<Boolean> pollSince(long epoch, long nanos) {
    Poll poll = pollToAwait(epoch, nanos);
    return poll.startNanos - nanos >= 0
        ? poll.settled
        : poll.settled.thenCompose(well -> well ? pollSince(epoch, nanos) : ShareGuard.NO);
  }

  private synchronized Poll pollToAwait(long epoch, long nanos) {
    long now = host.now();
    if (last == null
        || last.epoch != epoch
        || (last.startNanos - nanos < 0
            && (last.settled.isDone() || now - last.startNanos >= FRESH))) {
      var settled =
          host.onLoop(() -> witnesses.pollPromises(TIMEOUT))
              .whenComplete((well, _) -> failedEpoch = Boolean.TRUE.equals(well) ? 0 : epoch);
      last = new Poll(epoch, now, settled);
    }
    return last;
  }
}
