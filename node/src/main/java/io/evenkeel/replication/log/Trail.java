package io.evenkeel.replication.log;

import io.evenkeel.replication.Trace;
import io.evenkeel.replication.log.Footprint.Step;
import java.util.ArrayDeque;

/**
 * The last traces that a follower was sent, for when it comes to lead. A write is late only behind
 * those that were logged while it was on its way, so a few hundred are enough.
 */
public final class Trail {
  private static final long MOST_BYTES = 256 << 10;

  private record Kept(Trace trace, long clockNanos, long sentAfterNanos) {}

  private final ArrayDeque<Kept> kept = new ArrayDeque<>();
  private long bytes;

  /** Keeps those that follow that position. */
  void add(Trace.Sent sent, long after) {
    for (Trace trace : sent.traces()) {
      if (trace.position() > after && trace.asked().isBounded()) {
        kept.add(new Kept(trace, sent.clockNanos(), sent.sentAfterNanos()));
        bytes += trace.bytes();
      }
    }
    while (bytes > MOST_BYTES) {
      bytes -= kept.remove().trace.bytes();
    }
  }

  /**
   * Hands them to a new leader. Its clock may have lost time, so that their requests look later
   * than they were. Each is marked as perhaps that much earlier, or a write that a client gave up
   * on could supersede the client's next.
   *
   * @param clockOffset the group's clock under that leader, less this server's
   */
  void handTo(Footprints footprints, long clockOffset) {
    for (Kept each : kept) {
      Trace trace = each.trace;
      long lost = Math.max(0, each.clockNanos - each.sentAfterNanos - clockOffset);
      var step =
          new Step(
              trace.fields(),
              trace.plain(),
              trace.last(),
              trace.asked().earlierBy(lost),
              trace.after().loggedAt() - lost);
      footprints.add(trace.id(), trace.before(), step, trace.after());
    }
    kept.clear();
    bytes = 0;
  }
}
