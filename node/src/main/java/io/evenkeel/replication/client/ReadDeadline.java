package io.evenkeel.replication.client;

import java.time.Duration;

/** When a read ends: after its patience, which progress renews, and by its timeout at most. */
final class ReadDeadline {
  final long patienceNanos;
  private final long latestNanos;
  private long renewedNanos;

  ReadDeadline(long nowNanos, Duration patience, Duration timeout) {
    patienceNanos = patience.toNanos();
    latestNanos = nowNanos + timeout.toNanos();
    renewedNanos = nowNanos;
  }

  void renew(long nowNanos) {
    renewedNanos = nowNanos;
  }

  boolean hasPassed(long nowNanos) {
    return nowNanos - renewedNanos >= patienceNanos || nowNanos - latestNanos >= 0;
  }
}
