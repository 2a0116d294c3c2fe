package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.Timing;
import java.util.LinkedHashMap;

/**
 * What a server knows of the routers' clocks. An attempt was sent before it came, and the router's
 * clock tells how long after an earlier one. So one quick attempt dates the slow ones that follow.
 */
final class RouterClocks {
  /**
   * When an attempt was sent, on this server's clock.
   *
   * @param likelyNanos if the two clocks run alike
   * @param byNanos no later, however they drift
   */
  record Sent(long likelyNanos, long byNanos) {}

  /** When the router's clock read the first, this server's had not passed the second. */
  private record Reading(long routerNanos, long serverNanos) {}

  /** By router, from its last quick attempt, the oldest first. */
  private final LinkedHashMap<Long, Reading> readings = new LinkedHashMap<>();

  /** Takes an attempt that has just come. */
  Sent date(WriteAttempt attempt, long nowNanos) {
    long router = attempt.attempt().router();
    Reading last = readings.get(router);
    var sent = new Sent(nowNanos, nowNanos);
    if (last != null) {
      long elapsed = attempt.sentNanos() - last.routerNanos;
      long likely = last.serverNanos + elapsed;
      long bound = likely + Timing.drift(Math.abs(elapsed));
      // An attempt that contradicts the reading shows that a clock has stood still since.
      if (bound - attempt.sentAfterNanos() >= 0) {
        likely += Math.max(0, attempt.sentAfterNanos() - likely);
        if (bound - nowNanos < 0) {
          return new Sent(likely, bound);
        }
        sent = new Sent(nowNanos + Math.min(0, likely - nowNanos), nowNanos);
      }
    }
    readings.putLast(router, new Reading(attempt.sentNanos(), nowNanos));
    return sent;
  }

  void forgetOld(long nowNanos) {
    while (!readings.isEmpty()
        && nowNanos - readings.firstEntry().getValue().serverNanos > Timing.CLOCK_READING_LIFE) {
      readings.pollFirstEntry();
    }
  }
}
