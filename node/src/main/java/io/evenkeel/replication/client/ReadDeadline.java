package io.evenkeel.replication.client;

import java.time.Duration;

/**
 * When a read ends: after its patience, which progress renews, and by its timeout at most. A pause
 * of this router counts for neither, since the replies may be waiting in its sockets.
 */
final class ReadDeadline {
  /** It is looked at every few milliseconds, so a longer gap than this is a pause. */
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(100).toNanos();

  final long patienceNanos;
  private long latestNanos;
  private long renewedNanos;
  private long lookedAtNanos;

  ReadDeadline(long nowNanos, Duration patience, Duration timeout) {
    patienceNanos = patience.toNanos();
    latestNanos = nowNanos + timeout.toNanos();
    renewedNanos = nowNanos;
    lookedAtNanos = nowNanos;
  }

  /** Call it at each sweep, before the other methods. */
  void leaveOutPause(long nowNanos) {
    long pausedNanos = Math.max(0, nowNanos - lookedAtNanos - LONGEST_GAP_NANOS);
    lookedAtNanos = nowNanos;
    renewedNanos += pausedNanos;
    latestNanos += pausedNanos;
  }

  void renew(long nowNanos) {
    renewedNanos = nowNanos;
  }

  boolean hasPassed(long nowNanos) {
    return nowNanos - renewedNanos >= patienceNanos || nowNanos - latestNanos >= 0;
  }
}
