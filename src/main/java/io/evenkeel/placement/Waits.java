package io.evenkeel.placement;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.OptionalLong;

/**
 * Bounds how long writes wait for balance. When one has waited its longest, moves are evidently not
 * curing the excess, and no write waits until the excess has been out of sight for a while.
 */
final class Waits {
  private static final long QUIET_NANOS = Duration.ofSeconds(5).toNanos();

  /** A router sends a waiting write again well within this time, unless it has given up. */
  private static final long ABANDONED_NANOS = Duration.ofSeconds(2).toNanos();

  /** How long moves get once a neighbour is back, and so the most that a wait is extended by. */
  private static final long SECOND_CHANCE_NANOS = Duration.ofSeconds(5).toNanos();

  private record Wait(long firstNanos, long lastNanos) {}

  // In order of the last attempt.
  private final LinkedHashMap<Long, Wait> byId = new LinkedHashMap<>();
  private final Duration longest;
  private boolean waived;
  private long lastExcessNanos;
  private OptionalLong resumedNanos = OptionalLong.empty();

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
    waived |= nowNanos - firstNanos >= longest.toNanos() + extensionNanos(nowNanos);
    lastExcessNanos = nowNanos;
    if (!waived) {
      byId.put(idHash, new Wait(firstNanos, nowNanos));
    }
    return !waived;
  }

  /** Notes that moves can run again. That they cured nothing until now says little. */
  void movesResumed(long nowNanos) {
    waived = false;
    resumedNanos = OptionalLong.of(nowNanos);
  }

  private long extensionNanos(long nowNanos) {
    boolean recent =
        resumedNanos.isPresent() && nowNanos - resumedNanos.getAsLong() < SECOND_CHANCE_NANOS;
    return recent ? SECOND_CHANCE_NANOS : 0;
  }

  void admitted(long idHash) {
    if (!byId.isEmpty()) {
      byId.remove(idHash);
    }
  }
}
