package io.evenkeel.placement;

import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * Bounds how long writes wait for balance. When one has waited its longest, moves are evidently not
 * curing the excess, and no write waits until the excess has been out of sight for a while.
 */
final class Waits {
  private static final long QUIET_NANOS = Duration.ofSeconds(5).toNanos();

  /** A router sends a waiting write again well within this time, unless it has given up. */
  private static final long ABANDONED_NANOS = Duration.ofSeconds(2).toNanos();

  private record Wait(long firstNanos, long lastNanos) {}

  // In order of the last attempt.
  private final LinkedHashMap<Long, Wait> byId = new LinkedHashMap<>();
  private final Duration longest;
  private boolean waived;
  private long lastExcessNanos;

  Waits(Duration longest) {
    this.longest = longest;
  }

  /** Whether a write that would break a limit has to wait. */
  boolean holds(long idHash, long nowNanos) {
    while (!byId.isEmpty() && nowNanos - byId.firstEntry().getValue().lastNanos > ABANDONED_NANOS) {
      byId.pollFirstEntry();
    }
    Wait earlier = byId.remove(idHash);
    long firstNanos = earlier == null ? nowNanos : earlier.firstNanos;
    waived &= nowNanos - lastExcessNanos < QUIET_NANOS;
    waived |= nowNanos - firstNanos >= longest.toNanos();
    lastExcessNanos = nowNanos;
    if (!waived) {
      byId.put(idHash, new Wait(firstNanos, nowNanos));
    }
    return !waived;
  }

  void admitted(long idHash) {
    if (!byId.isEmpty()) {
      byId.remove(idHash);
    }
  }
}
