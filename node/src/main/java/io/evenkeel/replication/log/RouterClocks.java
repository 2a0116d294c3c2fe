package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import java.util.LinkedHashMap;

/**
 * What a server knows of the routers' clocks. An attempt was sent before it came, and after the
 * reading of this server's clock that it carries. The router's clock tells how long after the last
 * attempt that was, so one quick attempt dates the slow ones that follow.
 */
final class RouterClocks {
  /**
   * Between which times an attempt was sent, on this server's clock.
   *
   * @param routerNanos when that was on its router's
   * @param roundTrip as far apart as the times stay, however often that router is asked
   */
  record Sent(long routerNanos, long earliestNanos, long latestNanos, long roundTrip) {}

  /** By router, its last attempt, the oldest first. */
  private final LinkedHashMap<Long, Sent> lastSent = new LinkedHashMap<>();

  /** Takes an attempt that has just come. */
  Sent date(WriteAttempt attempt, long nowNanos) {
    long earliest = Math.min(attempt.sentAfterNanos(), nowNanos);
    long latest = nowNanos;
    long roundTrip = 0;
    Sent last = lastSent.get(attempt.attempt().router());
    if (last != null) {
      long elapsed = attempt.sentNanos() - last.routerNanos;
      long drift = Clock.drift(Math.abs(elapsed));
      long from = Math.max(earliest, last.earliestNanos + elapsed - drift);
      long to = Math.min(latest, last.latestNanos + elapsed + drift);
      // An attempt that contradicts the last shows that a clock has stood still since.
      if (from <= to) {
        earliest = from;
        latest = to;
      }
      roundTrip = last.roundTrip;
    }
    boolean redated = attempt.parts().stream().anyMatch(part -> part.stage() == Stage.REDATED);
    long width = latest - earliest;
    var sent =
        new Sent(
            attempt.sentNanos(), earliest, latest, redated ? width : Math.min(roundTrip, width));
    lastSent.putLast(attempt.attempt().router(), sent);
    return sent;
  }

  void forgetOld(long nowNanos) {
    while (!lastSent.isEmpty()
        && nowNanos - lastSent.firstEntry().getValue().latestNanos > Timing.CLOCK_READING_LIFE) {
      lastSent.pollFirstEntry();
    }
  }
}
