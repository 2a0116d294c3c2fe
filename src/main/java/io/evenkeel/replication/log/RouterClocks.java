package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.Timing;
import java.util.LinkedHashMap;

/**
 * What a server knows of the routers' clocks. An attempt was sent before it came, and the router's
 * clock tells how long after an earlier one. So one quick attempt dates the slow ones that follow.
 */
final class RouterClocks {
  /** When the router's clock read the first, this server's had not passed the second. */
  private record Reading(long routerNanos, long serverNanos) {}

  /** By router, the longest silent first. */
  private final LinkedHashMap<Long, Reading> readings = new LinkedHashMap<>();

  /** Takes an attempt that has just come, and tells by when it was sent, on this server's clock. */
  long sentBy(WriteAttempt attempt, long nowNanos) {
    long router = attempt.attempt().router();
    Reading last = readings.get(router);
    long sentBy = nowNanos;
    if (last != null) {
      long elapsed = attempt.sentNanos() - last.routerNanos;
      long bound = last.serverNanos + elapsed + Timing.drift(Math.abs(elapsed));
      // An attempt that contradicts the reading shows that a clock has stood still since.
      if (bound - nowNanos < 0 && bound - attempt.sentAfterNanos() >= 0) {
        sentBy = bound;
      }
    }
    readings.putLast(router, new Reading(attempt.sentNanos(), sentBy));
    return sentBy;
  }

  void forgetOld(long nowNanos) {
    while (!readings.isEmpty()
        && nowNanos - readings.firstEntry().getValue().serverNanos > Timing.CLOCK_READING_LIFE) {
      readings.pollFirstEntry();
    }
  }
}
